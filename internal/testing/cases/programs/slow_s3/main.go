// Command slow_s3 is an S3 server for one bucket, with objects in the directory s3. It checks no signature.
// Usage: slow_s3 ADDRESS READ_LATENCY. Each read of an object waits for READ_LATENCY before its first byte, and is logged.
package main

import (
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

func main() {
	readLatency, err := time.ParseDuration(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("GET /bucket/{$}", listObjects)
	http.HandleFunc("PUT /bucket/{key...}", putObject)
	http.HandleFunc("GET /bucket/{key...}", func(w http.ResponseWriter, r *http.Request) {
		fmt.Println(r.PathValue("key"), r.Header.Get("Range"))
		time.Sleep(readLatency)
		file, err := os.Open(filepath.Join("s3", r.PathValue("key")))
		if err != nil {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			return
		}
		defer file.Close()
		w.Header().Set("ETag", `"0"`)
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Now(), file)
	})
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}

func putObject(w http.ResponseWriter, r *http.Request) {
	path := filepath.Join("s3", r.PathValue("key"))
	file, err := os.CreateTemp("s3", ".upload")
	if err == nil {
		defer func() { _ = os.Remove(file.Name()) }()
		defer file.Close()
		_, err = io.Copy(file, r.Body)
	}
	if err == nil {
		_ = os.MkdirAll(filepath.Dir(path), 0o755)
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("ETag", `"0"`)
}

func listObjects(w http.ResponseWriter, r *http.Request) {
	fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
	_ = filepath.WalkDir("s3", func(path string, entry fs.DirEntry, err error) error {
		key := strings.TrimPrefix(path, "s3/")
		if err == nil && !entry.IsDir() && !strings.HasPrefix(key, ".") && strings.HasPrefix(key, r.FormValue("prefix")) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
		return nil
	})
	fmt.Fprint(w, "</ListBucketResult>")
}
