package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"

	"github.com/salvora/blocklace/internal/base/dialer"
)

const (
	// DefaultRegion is what servers without regions expect in a signature.
	DefaultRegion  = "us-east-1"
	connectTimeout = 3 * time.Second
	// maxAttemptCount covers a reset connection or a throttled request. Callers repeat anything longer.
	maxAttemptCount = 2
)

// ErrVersioned is that of S3Options.RefusesVersions.
var ErrVersioned = errors.New("the bucket keeps the versions of deleted objects")

// Location is a prefix of names in a bucket.
type Location struct {
	// Endpoint has only a scheme and a host.
	Endpoint, Bucket string
	// Prefix is empty, or ends in a slash.
	Prefix string
}

// ParseLocation parses https://HOST[:PORT]/BUCKET[/PREFIX], or the same with http. An error never repeats text, which
// may hold a password.
func ParseLocation(text string) (Location, error) {
	parsed, err := url.Parse(text)
	if err == nil && parsed.User != nil {
		return Location{}, errors.New("the URL must not contain credentials")
	}
	if err == nil && (parsed.Scheme == "https" || parsed.Scheme == "http") && parsed.Hostname() != "" &&
		parsed.RawQuery == "" && parsed.Fragment == "" {
		if bucket, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/")+"/", "/"); bucket != "" {
			return Location{Endpoint: parsed.Scheme + "://" + parsed.Host, Bucket: bucket, Prefix: prefix}, nil
		}
	}
	return Location{}, errors.New("expected https://HOST/BUCKET or https://HOST/BUCKET/PREFIX")
}

// Credentials sign the requests to an S3 server.
type Credentials struct{ AccessKey, SecretKey, SessionToken string }

// S3Options configures NewS3.
type S3Options struct {
	Location
	// Region is DefaultRegion if it is empty.
	Region string
	// GetCredentials runs for each request, so that replaced keys apply at once.
	GetCredentials func() (Credentials, error)
	// Authorities, unless it is nil, replaces the system's certificate authorities.
	Authorities *x509.CertPool
	// RefusesVersions makes Put fail in a bucket that would keep the object after its deletion.
	RefusesVersions bool
}

// S3 is a Store in a bucket. It contacts only its endpoint: it follows no redirect, and uses neither a proxy, nor a
// credentials service, nor the configuration files of Amazon's tools.
type S3 struct {
	client          *s3.Client
	transport       *http.Transport
	location        Location
	refusesVersions bool
}

// NewS3 makes no request.
func NewS3(options S3Options) *S3 {
	transport := &http.Transport{
		DialContext:         (&dialer.Dialer{ConnectTimeout: connectTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: options.Authorities, MinVersion: tls.VersionTLS12},
		MaxIdleConnsPerHost: maxOperationCount,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	if options.Region == "" {
		options.Region = DefaultRegion
	}
	client := s3.New(s3.Options{
		BaseEndpoint: &options.Endpoint, Region: options.Region, UsePathStyle: true,
		DisableS3ExpressSessionAuth: new(true), RetryMaxAttempts: maxAttemptCount,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			keys, err := options.GetCredentials()
			return aws.Credentials{
				AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey, SessionToken: keys.SessionToken,
			}, err
		}),
		HTTPClient: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		// As with https, the signature does not cover the content, which would be hashed once more for it.
		APIOptions: []func(*middleware.Stack) error{v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware},
		// Many servers lack Amazon's newer checksums, and the readers of objects verify hashes of their own.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return &S3{client: client, transport: transport, location: options.Location, refusesVersions: options.RefusesVersions}
}

// Close closes the idle connections.
func (s *S3) Close() { s.transport.CloseIdleConnections() }

// Put implements Store.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	key := new(s.location.Prefix + name)
	output, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.location.Bucket, Key: key, Body: bytes.NewReader(data),
	})
	// A bucket without versions returns none, or "null".
	if err == nil && s.refusesVersions && cmp.Or(aws.ToString(output.VersionId), "null") != "null" {
		_, err = s.client.DeleteObject(ctx, &s3.DeleteObjectInput{
			Bucket: &s.location.Bucket, Key: key, VersionId: output.VersionId,
		})
		err = errors.Join(ErrVersioned, err)
	}
	return wrapError("put", name, err)
}

// Get implements Store.
func (s *S3) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &s.location.Bucket, Key: new(s.location.Prefix + name),
		Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal &&
		(refusal.ErrorCode() == "NoSuchKey" || refusal.ErrorCode() == "InvalidRange") {
		err = ErrNotFound
	}
	if err != nil {
		return nil, wrapError("get", name, err)
	}
	defer output.Body.Close()
	if output.ContentLength != nil && *output.ContentLength < int64(length) {
		return nil, wrapError("get", name, ErrNotFound)
	}
	if output.ContentRange == nil && offset > 0 {
		return nil, wrapError("get", name, errors.New("the server ignores the Range header"))
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(output.Body, data); err != nil {
		return nil, wrapError("get", name, err)
	}
	return data, nil
}

// List implements Store.
func (s *S3) List(ctx context.Context, directory string) (names []string, _ error) {
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{
		Bucket: &s.location.Bucket, Prefix: new(s.location.Prefix + directory + "/"), Delimiter: new("/"),
	})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, wrapError("list", directory, err)
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(object.Key), s.location.Prefix))
		}
	}
	return names, nil
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{
		Bucket: &s.location.Bucket, Key: new(s.location.Prefix + name),
	})
	return wrapError("delete", name, err)
}
