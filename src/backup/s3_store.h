#pragma once

#include "backup/object_store.h"
#include "base/units.h"

namespace capfs {

inline constexpr std::string_view kS3Scheme = "s3://";

struct S3Options {
  std::string endpoint;  // "https://HOST[:PORT]" or "http://HOST[:PORT]".
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Optional.
  std::string ca_file;        // If it is empty, the system's authorities are trusted.
  Duration timeout = 30s;     // How long a failed request is repeated, and how long one may stall.
};

// Takes the variables AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL, AWS_REGION or AWS_DEFAULT_REGION,
// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN and AWS_CA_BUNDLE.
S3Options read_s3_environment();

// `target` is "s3://BUCKET[/PREFIX]". The store sends path-style requests to the endpoint, through
// the proxy that the environment names for libcurl, if any.
Result<std::shared_ptr<ObjectStore>> create_s3_store(std::string_view target, S3Options options);

}  // namespace capfs
