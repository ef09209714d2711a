package objectstore

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// keyProvider supplies S3 keys from a file or else from the environment. The library's providers
// can also run programs and contact other hosts. The file is read for each request, so keys
// rotate without a restart.
type keyProvider struct{ path string }

func (keyProvider) IsExpired() bool { return true }

func (p keyProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

func (p keyProvider) Retrieve() (credentials.Value, error) {
	getValue := os.Getenv
	missingKeysError := errors.New("an S3 archive needs keys; pass --archive-credentials FILE, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add credentials=role to --archive")
	if p.path != "" {
		contents, err := os.ReadFile(p.path)
		if err != nil {
			return credentials.Value{}, fmt.Errorf("--archive-credentials: %w", err)
		}
		missingKeysError = fmt.Errorf("--archive-credentials %s needs the lines [default], aws_access_key_id = ID and aws_secret_access_key = SECRET", p.path)
		file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, IgnoreInlineComment: true}, contents)
		if err != nil {
			return credentials.Value{}, missingKeysError // The parser's error quotes the line.
		}
		getValue = func(name string) string { return file.Section("default").Key(name).Value() }
	}
	keys := credentials.Value{
		AccessKeyID: getValue("AWS_ACCESS_KEY_ID"), SecretAccessKey: getValue("AWS_SECRET_ACCESS_KEY"), SessionToken: getValue("AWS_SESSION_TOKEN"),
		SignerType: credentials.SignatureV4,
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return credentials.Value{}, missingKeysError
	}
	return keys, nil
}

// selectKeyProvider contacts a metadata or token service only if the location asks for that, and only at the first request.
func selectKeyProvider(query url.Values, credentialsFile, region string) (credentials.Provider, error) {
	switch source, endpoint := query.Get("credentials"), query.Get("credentials_endpoint"); {
	case source == "role" && credentialsFile != "":
		return nil, errors.New("--archive has credentials=role, and --archive-credentials is set too; remove one of them")
	case source == "role":
		return &credentials.IAM{Endpoint: endpoint, Region: region, Client: &http.Client{Timeout: stallTimeout}}, nil
	case source != "" || endpoint != "":
		return nil, errors.New("--archive has an invalid source of credentials; use credentials=role with an optional credentials_endpoint, or neither")
	}
	keys := keyProvider{path: credentialsFile}
	_, err := keys.Retrieve()
	return keys, err
}
