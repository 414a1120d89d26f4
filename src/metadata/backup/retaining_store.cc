#include "metadata/backup/retaining_store.h"

#include "base/check.h"

namespace capfs {

void RetainingStore::open_view() {
  close_view();
  is_view_open_ = true;
}

void RetainingStore::close_view() {
  is_view_open_ = false;
  retained_values_.clear();
  retained_bytes_ = 0;
}

void RetainingStore::put(std::string_view key, std::string_view value) {
  retain_value(key);
  holds_.record_insertion(key);
  store_.put(key, value);
}

void RetainingStore::erase(std::string_view key) {
  retain_value(key);
  holds_.record_erasure(key);
  store_.erase(key);
}

void RetainingStore::retain_value(std::string_view key) {
  constexpr size_t kEntryOverheadBytes = 128;
  if (!is_view_open_ || retained_values_.contains(key)) return;
  std::optional<std::string> value = store_.get(key);
  retained_bytes_ += kEntryOverheadBytes + key.size() + (value ? value->size() : 0);
  retained_values_.emplace(key, std::move(value));
  if (retained_bytes_ > max_retained_bytes_) close_view();
}

std::optional<std::string> RetainingStore::View::get(std::string_view key) {
  const auto retained = owner_.retained_values_.find(key);
  return retained == owner_.retained_values_.end() ? owner_.get(key) : retained->second;
}

void RetainingStore::View::put(std::string_view key, std::string_view /*value*/) {
  CAPFS_CHECK(false, "a key of size={} was written to a read-only view", key.size());
}

void RetainingStore::View::scan(std::string_view begin, std::string_view end,
                                const Visitor& visitor) {
  auto retained = owner_.retained_values_.lower_bound(begin);
  const auto retained_end = owner_.retained_values_.end();
  bool should_continue = true;
  const auto visit_retained_below = [&](std::string_view limit) {
    for (; should_continue && retained != retained_end && retained->first < limit; ++retained) {
      if (const auto& [key, value] = *retained; value) should_continue = visitor(key, *value);
    }
  };
  owner_.scan(begin, end, [&](std::string_view key, std::string_view value) {
    visit_retained_below(key);
    const bool is_changed = retained != retained_end && retained->first == key;
    if (should_continue && !is_changed) should_continue = visitor(key, value);
    return should_continue;
  });
  visit_retained_below(end);
}

}  // namespace capfs
