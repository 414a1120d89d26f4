#include "backup/s3_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <sstream>
#include <thread>

#include "backup/repository.h"
#include "base/text.h"

namespace capfs {
namespace {

using XmlTree = boost::property_tree::ptree;

constexpr size_t kMaxResponseBytes = kGiB;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;

struct HttpRequest {
  std::string method;
  std::string path;  // Encoded, with the query.
  std::string_view body{};
  ObjectStore::Range range{};
  ObjectStore::Precondition precondition{};
};

struct HttpResponse {
  long status = 0;
  std::string body;
};

std::string get_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

std::string encode_component(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

std::string encode_key(const std::string& key) {
  std::vector<std::string> components = absl::StrSplit(key, '/');
  for (std::string& component : components) component = encode_component(component);
  return absl::StrJoin(components, "/");
}

// The result is empty if `text` is malformed.
XmlTree parse_xml(const std::string& text) {
  XmlTree tree;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
  return tree;
}

size_t append_body(const char* data, size_t /*element_size*/, size_t size, std::string* body) {
  if (body->size() + size > kMaxResponseBytes) return 0;
  body->append(data, size);
  return size;
}

bool is_transient(CURLcode code) {
  return code != CURLE_PEER_FAILED_VERIFICATION && code != CURLE_SSL_CACERT_BADFILE &&
         code != CURLE_URL_MALFORMAT && code != CURLE_WRITE_ERROR;
}

Result<HttpResponse> check_response(HttpResponse response) {
  if (response.status / 100 == 2) return response;
  const XmlTree tree = parse_xml(response.body);
  const std::string name = tree.get("Error.Code", "");
  ErrorCode code = ErrorCode::kIoError;
  if (name == "NoSuchKey") code = ErrorCode::kNotFound;
  if (name == "InvalidRange") code = ErrorCode::kCorrupt;
  if (response.status >= 500 || response.status == 408 || response.status == 429 ||
      name == "RequestTimeout") {
    code = ErrorCode::kUnavailable;
  }
  return make_error(code, "HTTP status {} {}: {}", response.status, escape_bytes(name),
                    escape_bytes(tree.get("Error.Message", "")));
}

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Options options, std::string bucket, std::string prefix)
      : options_(std::move(options)), bucket_(std::move(bucket)), prefix_(std::move(prefix)) {}

  Result<void> write_object(const std::string& name, std::string_view content,
                            const Precondition& precondition) override {
    CAPFS_RETURN_IF_ERROR(execute_request({"PUT", get_path(name), content, {}, precondition}));
    return {};
  }

  Result<Buffer> read_object(const std::string& name, Range range) override {
    CAPFS_ASSIGN_OR_RETURN(const auto response,
                           execute_request({"GET", get_path(name), {}, range}));
    constexpr long kPartialContentStatus = 206;
    const std::string_view body = response.body;
    if (range.size == 0 || response.status == kPartialContentStatus) return Buffer::copy_from(body);
    // A server may ignore the range, and send the whole object.
    return Buffer::copy_from(body.substr(std::min<size_t>(range.offset, body.size()), range.size));
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    const std::string prefix = prefix_ + (directory.empty() ? "" : directory + "/");
    std::vector<std::string> names;
    // A continuation token can have a `+`, which libcurl 8.14 to 8.18 sign wrongly in a query.
    for (std::string last_key;;) {
      // libcurl before 8.3 signs the parameters in the given order, which must be the sorted one.
      const std::string query =
          fmt::format("delimiter=%2F&list-type=2&prefix={}{}", encode_component(prefix),
                      last_key.empty() ? "" : "&start-after=" + encode_component(last_key));
      CAPFS_ASSIGN_OR_RETURN(const auto response,
                             execute_request({"GET", "/" + bucket_ + "?" + query}));
      const XmlTree tree = parse_xml(response.body);
      const auto listing = tree.get_child_optional("ListBucketResult");
      const std::string previous_key = last_key;
      for (const auto& [tag, element] : listing.value_or(tree)) {
        if (tag != "Contents" && tag != "CommonPrefixes") continue;
        const std::string key = element.get(tag == "Contents" ? "Key" : "Prefix", "");
        last_key = std::max(last_key, key);
        if (tag == "Contents" && key.size() > prefix.size() && key > previous_key)
          names.push_back(key.substr(prefix.size()));
      }
      const bool is_truncated = tree.get("ListBucketResult.IsTruncated", "") == "true";
      if (!listing || (is_truncated && last_key == previous_key)) {
        return make_error(ErrorCode::kIoError,
                          "endpoint={} returned an invalid listing of bucket={}",
                          escape_bytes(options_.endpoint), bucket_);
      }
      if (!is_truncated) break;
    }
    std::ranges::sort(names);
    return names;
  }

  Result<void> remove_object(const std::string& name, const Precondition& precondition) override {
    const Result<HttpResponse> response =
        execute_request({"DELETE", get_path(name), {}, {}, precondition});
    if (!has_error(response, ErrorCode::kNotFound)) CAPFS_RETURN_IF_ERROR(response);
    return {};
  }

 private:
  struct HandleDeleter {
    void operator()(CURL* handle) const { curl_easy_cleanup(handle); }
  };
  using Handle = std::unique_ptr<CURL, HandleDeleter>;

  std::string get_path(const std::string& name) const {
    return fmt::format("/{}/{}", bucket_, encode_key(prefix_ + name));
  }

  // A handle keeps its connection.
  Handle take_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) return Handle(curl_easy_init());
    Handle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    return handle;
  }

  Result<HttpResponse> execute_request(const HttpRequest& request) {
    Handle handle = take_handle();
    Result<HttpResponse> response = send_request(handle.get(), request);
    const auto deadline = std::chrono::steady_clock::now() + options_.timeout;
    for (Duration delay = kMinRetryDelay; has_error(response, ErrorCode::kUnavailable) &&
                                          std::chrono::steady_clock::now() + delay < deadline;
         delay = std::min(2 * delay, kMaxRetryDelay)) {
      std::this_thread::sleep_for(delay);
      response = send_request(handle.get(), request);
    }
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    if (response) return response;
    return make_error(response.error().code, "{} {}{}: {}", request.method,
                      escape_bytes(options_.endpoint), request.path, response.error().message);
  }

  curl_slist* make_headers(const HttpRequest& request) const {
    // The server verifies the body against the hash.
    std::vector<std::string> lines{"x-amz-content-sha256: " + get_content_name(request.body)};
    if (request.method == "PUT") lines.emplace_back("Content-Type: application/octet-stream");
    if (!options_.session_token.empty()) {
      lines.push_back("x-amz-security-token: " + options_.session_token);
    }
    curl_slist* headers = nullptr;
    for (const std::string& line : lines) headers = curl_slist_append(headers, line.c_str());
    return headers;
  }

  Result<HttpResponse> send_request(CURL* handle, const HttpRequest& request) const {
    if (request.precondition) CAPFS_RETURN_IF_ERROR(request.precondition());
    HttpResponse response;
    curl_slist* const headers = make_headers(request);
    const absl::Cleanup free_headers = [&] { curl_slist_free_all(headers); };
    const long timeout_seconds = std::max<long>(options_.timeout / 1s, 1);
    curl_easy_reset(handle);
    curl_easy_setopt(handle, CURLOPT_URL, (options_.endpoint + request.path).c_str());
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4,
                     fmt::format("aws:amz:{}:s3", options_.region).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, options_.access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, options_.secret_access_key.c_str());
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, timeout_seconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, timeout_seconds);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
    if (!options_.ca_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    }
    if (request.method == "PUT") {
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                       static_cast<curl_off_t>(request.body.size()));
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    }
    if (const auto [offset, size] = request.range; size > 0) {
      curl_easy_setopt(handle, CURLOPT_RANGE,
                       fmt::format("{}-{}", offset, offset + size - 1).c_str());
    }
    if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
      return make_error(is_transient(code) ? ErrorCode::kUnavailable : ErrorCode::kIoError, "{}",
                        curl_easy_strerror(code));
    }
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
    return check_response(std::move(response));
  }

  const S3Options options_;
  const std::string bucket_;
  const std::string prefix_;  // Empty, or ends with a slash.
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace

S3Options read_s3_environment() {
  const std::string region = get_variable({"AWS_REGION", "AWS_DEFAULT_REGION"});
  return {.endpoint = get_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
          .region = region.empty() ? "us-east-1" : region,
          .access_key_id = get_variable({"AWS_ACCESS_KEY_ID"}),
          .secret_access_key = get_variable({"AWS_SECRET_ACCESS_KEY"}),
          .session_token = get_variable({"AWS_SESSION_TOKEN"}),
          .ca_file = get_variable({"AWS_CA_BUNDLE"})};
}

Result<std::shared_ptr<ObjectStore>> create_s3_store(std::string_view target, S3Options options) {
  const std::vector<std::string> components =
      absl::StrSplit(std::string(target.substr(kS3Scheme.size())), '/', absl::SkipEmpty());
  const auto is_relative = [](const std::string& name) { return name == "." || name == ".."; };
  if (components.empty() || !check_identifier(components.front()) ||
      std::ranges::any_of(components, is_relative)) {
    return make_error(ErrorCode::kInvalidArgument, "target=\"{}\" is not s3://BUCKET/PREFIX",
                      escape_bytes(target));
  }
  if (options.endpoint.find('@') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the endpoint must not have a user or a password; set AWS_ACCESS_KEY_ID and "
                      "AWS_SECRET_ACCESS_KEY");
  }
  if (!options.endpoint.starts_with("https://") && !options.endpoint.starts_with("http://")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "endpoint=\"{}\" is not an https:// or http:// URL; set --s3-endpoint or "
                      "AWS_ENDPOINT_URL",
                      escape_bytes(options.endpoint));
  }
  if (options.access_key_id.empty() || options.secret_access_key.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "an S3 target needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  if (const CURLcode code = curl_global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK) {
    return make_error(ErrorCode::kIoError, "curl_global_init: {}", curl_easy_strerror(code));
  }
  while (options.endpoint.ends_with('/')) options.endpoint.pop_back();
  std::string prefix;
  for (size_t index = 1; index < components.size(); ++index) prefix += components[index] + "/";
  return std::make_shared<S3Store>(std::move(options), components.front(), std::move(prefix));
}

}  // namespace capfs
