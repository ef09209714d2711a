package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

// tokenSession is an administrator's access to the cluster's list of tokens.
type tokenSession struct {
	tokenstore.Admin
	ownClaims auth.Claims
	source    credentials.ClientSource
	// memberAddresses has the members of all roles that are alive or suspect.
	memberAddresses []string
}

// runTokenSession calls run with a context that --timeout bounds.
func runTokenSession(ctx context.Context, connection *connectionFlags, run func(context.Context, tokenSession) error) error {
	cluster, err := connection.newClient(service.RoleVoter)
	if err != nil {
		return err
	}
	defer cluster.Close()
	session, err := loadTokenSession(connection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, connection.timeout)
	defer cancel()
	members, err := fetchMembers(ctx, cluster)
	if err != nil {
		return err
	}
	session.VoterAddresses = members.listVoterAddresses()
	// `quorlog init` signs the admin token before the cluster exists, so it enters the list here.
	// A full list must not prevent a revocation, and a superseded cluster still lists its tokens.
	if !members.isSuperseded {
		if err := session.PutRecord(ctx, tokenstore.Record{Claims: session.ownClaims}); err != nil && !errors.Is(err, problem.TooLarge) {
			return err
		}
	}
	// The first server may be cut off, and the voter that has just answered is not.
	if listed, err := cluster.ListMembers(ctx, session.VoterAddresses[0]); err == nil {
		members.listed = listed
	}
	for _, listed := range members.listed {
		if listed.State == service.Alive || listed.State == service.Suspect {
			session.memberAddresses = append(session.memberAddresses, listed.Address)
		}
	}
	return run(ctx, session)
}

func loadTokenSession(connection *connectionFlags) (session tokenSession, err error) {
	if session.source, err = connection.selectCredentials(); err != nil {
		return session, err
	}
	identity := &transport.Identity{}
	if identity.Client, err = credentials.LoadClient(session.source); err != nil || identity.Client == nil {
		return session, cmp.Or(err, errors.New("token commands need --credentials with the admin directory from `quorlog init`"))
	}
	clusterID, err := connection.readPinnedClusterID()
	if err = cmp.Or(err, identity.AdoptClusterID(clusterID)); err != nil {
		return session, err
	}
	session.Dialer = transport.Dialer{Identity: identity, Resolver: new(transport.Resolver)}
	_, token := identity.Client.PrepareDial()
	session.ownClaims, err = auth.ReadClaims(token)
	return session, err
}

// readRequestIDPrefix returns the prefix to which the command's token is limited, or "".
func (f *connectionFlags) readRequestIDPrefix() string {
	session, _ := loadTokenSession(f) // newClient reports invalid credentials.
	return session.ownClaims.RequestIDPrefix
}

// readSigningKey reads keyPath, or the key beside the CA file if keyPath is empty.
func (s tokenSession) readSigningKey(keyPath string) (ed25519.PrivateKey, error) {
	key, err := credentials.ReadTokenKey(cmp.Or(keyPath, filepath.Join(filepath.Dir(s.source.CAFile), credentials.TokenKeyFileName)))
	if err != nil {
		return nil, fmt.Errorf("creating a token needs the signing key in the admin directory from `quorlog init`: %w", err)
	}
	return key, nil
}

// createToken returns a token only once the cluster lists it, so that every token in use can be found and revoked,
// and once the members know it, so that it works without a quorum.
func (s tokenSession) createToken(ctx context.Context, claims auth.Claims, key ed25519.PrivateKey) (string, error) {
	claims.Cluster = s.ownClaims.Cluster
	token := auth.SignToken(claims, key)
	if len(token) > auth.MaxTokenBytes {
		return "", fmt.Errorf("the token would have %d bytes and the limit is %d; use fewer --topics or shorter prefixes", len(token), auth.MaxTokenBytes)
	}
	claims, err := auth.ReadClaims(token)
	if err != nil {
		return "", err
	}
	identity := &transport.Identity{}
	if identity.Client, err = credentials.LoadClient(credentials.ClientSource{CAFile: s.source.CAFile, CAPEM: s.source.CAPEM, Token: token}); err != nil {
		return "", err
	}
	if err := s.PutRecord(ctx, tokenstore.Record{Claims: claims}); err != nil {
		return "", err
	}
	tokenstore.WaitUntilPropagated(ctx, transport.Dialer{Identity: identity, Resolver: s.Dialer.Resolver}, s.memberAddresses)
	return token, nil
}

// recordSelector chooses among the records of one name, of which there is at least one.
type recordSelector func([]tokenstore.Record) (selected tokenstore.Record, isUnambiguous bool)

// findRecord does not quote an unknown idOrName, which may be a token.
func (s tokenSession) findRecord(ctx context.Context, idOrName string, selectRecord recordSelector) (tokenstore.Record, error) {
	records, err := s.ListRecords(ctx)
	if err != nil {
		return tokenstore.Record{}, err
	}
	records = slices.DeleteFunc(records, func(record tokenstore.Record) bool {
		return record.ID.String() != idOrName && (record.Name != idOrName || idOrName == "")
	})
	if len(records) > 0 {
		if selected, isUnambiguous := selectRecord(records); isUnambiguous {
			selected.CreationIndex = 0 // A voter of v0.3.0 would refuse the record.
			return selected, nil
		}
	} else if id, isID := auth.ParseTokenID(idOrName); isID {
		// Members accept an unlisted admin token from `quorlog init`, so its ID must be revocable.
		return tokenstore.Record{Claims: auth.Claims{ID: id}}, nil
	}
	return tokenstore.Record{}, fmt.Errorf("%d tokens have that ID or name; use an ID from `quorlog token list`", len(records))
}

// selectUnrevoked is a recordSelector that needs all other records to be revoked.
func selectUnrevoked(records []tokenstore.Record) (tokenstore.Record, bool) {
	unrevoked := slices.DeleteFunc(slices.Clone(records), func(record tokenstore.Record) bool { return record.IsRevoked })
	return append(unrevoked, records...)[0], len(unrevoked) <= 1
}

// selectNewest is a recordSelector that needs the unrevoked records to have equal permissions. Among records
// of unknown order, it takes a revoked one, or else the one that expires first, which extends access least.
func selectNewest(records []tokenstore.Record) (tokenstore.Record, bool) {
	newest := records[0]
	for _, record := range records[1:] {
		expiresEarlier := !record.ExpiresAt.IsZero() && !newest.HasExpired(record.ExpiresAt)
		if record.CreationIndex > newest.CreationIndex || record.CreationIndex == newest.CreationIndex && !newest.IsRevoked && (record.IsRevoked || expiresEarlier) {
			newest = record
		}
	}
	return newest, newest.IsRevoked || !slices.ContainsFunc(records, func(record tokenstore.Record) bool {
		return !record.IsRevoked && (record.Name != newest.Name || !reflect.DeepEqual(record.Limits, newest.Limits) || record.Quota != newest.Quota ||
			!slices.Equal(slices.Sorted(slices.Values(record.Scopes)), slices.Sorted(slices.Values(newest.Scopes))))
	})
}
