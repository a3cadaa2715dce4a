package objectstore

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
)

const scheme = "s3://"

// IsURL reports whether location names a bucket instead of a file.
func IsURL(location string) bool { return strings.HasPrefix(location, scheme) }

// settings locates a prefix in a bucket. Nothing in it has a default that names a host.
type settings struct {
	endpoint *url.URL
	// prefix is empty, or ends with a slash.
	bucket, prefix, region                     string
	accessKeyID, secretAccessKey, sessionToken string
}

// parseSettings reads s3://BUCKET/PREFIX, and the variables that the AWS tools use.
func parseSettings(location string, getVariable func(string) string) (*settings, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location, scheme), "/")
	if strings.ContainsAny(location, "?#@") { // The error omits location, which may hold a password.
		return nil, fmt.Errorf("expected %sBUCKET/PREFIX without a query or credentials", scheme)
	}
	if !IsURL(location) || bucket == "" {
		return nil, fmt.Errorf("the location is %q, expected %sBUCKET/PREFIX", location, scheme)
	}
	s := &settings{bucket: bucket, region: cmp.Or(getVariable("AWS_REGION"), getVariable("AWS_DEFAULT_REGION")),
		accessKeyID: getVariable("AWS_ACCESS_KEY_ID"), secretAccessKey: getVariable("AWS_SECRET_ACCESS_KEY"),
		sessionToken: getVariable("AWS_SESSION_TOKEN")}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		s.prefix = prefix + "/"
	}
	endpoint, err := url.Parse(cmp.Or(getVariable("AWS_ENDPOINT_URL_S3"), getVariable("AWS_ENDPOINT_URL")))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" ||
		endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%s needs AWS_ENDPOINT_URL with a scheme and a host, and no path, such as "+
			"https://s3.eu-west-1.amazonaws.com", location)
	}
	if s.accessKeyID == "" || s.secretAccessKey == "" {
		return nil, fmt.Errorf("%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", location)
	}
	s.endpoint = endpoint
	return s, nil
}
