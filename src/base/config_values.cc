// The sizes, durations and addresses of base/config_file.h.

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <limits>
#include <optional>
#include <span>

#include "base/config_file.h"
#include "base/text.h"

namespace capfs {
namespace {

struct Unit {
  std::string_view name;
  uint64_t factor;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"B", 1},
                                                 {"KB", 1'000},
                                                 {"MB", 1'000'000},
                                                 {"GB", 1'000'000'000},
                                                 {"TB", 1'000'000'000'000},
                                                 {"PB", 1'000'000'000'000'000},
                                                 {"KiB", kKiB},
                                                 {"MiB", kMiB},
                                                 {"GiB", kGiB},
                                                 {"TiB", kKiB* kGiB},
                                                 {"PiB", kMiB* kGiB}});

// In descending order, for format_duration().
constexpr auto kDurationUnits = std::to_array<Unit>({{"d", 24h / 1ns},
                                                     {"h", 1h / 1ns},
                                                     {"m", 1min / 1ns},
                                                     {"min", 1min / 1ns},
                                                     {"s", 1s / 1ns},
                                                     {"ms", 1ms / 1ns},
                                                     {"us", 1us / 1ns},
                                                     {"ns", 1}});

constexpr std::string_view kWhitespace = " \t\r\n";

std::string_view trim_whitespace(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

// Parses a decimal number and one of `units`, exactly, and rounds down.
Result<int64_t> parse_quantity(std::string_view text, std::span<const Unit> units,
                               std::string_view kind, std::string_view expected_form) {
  const std::string_view trimmed = trim_whitespace(text);
  std::string digits(trimmed.substr(0, trimmed.find_first_not_of("0123456789.")));
  const std::string_view unit_name = trim_whitespace(trimmed.substr(digits.size()));
  const auto unit = std::ranges::find_if(units, [&](const Unit& candidate) {
    return boost::iequals(candidate.name, unit_name, std::locale::classic());
  });
  size_t fraction_digit_count = 0;
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    fraction_digit_count = digits.size() - point;
  }
  if (unit == units.end() || digits.empty() || digits.find('.') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not a {}: expected {}",
                      escape_bytes(text), kind, expected_form);
  }

  const std::optional<uint64_t> mantissa = parse_number<uint64_t>(digits);
  __uint128_t value = __uint128_t{mantissa.value_or(0)} * unit->factor;
  for (size_t index = 0; index < fraction_digit_count; ++index) value /= 10;
  if (!mantissa || value > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "{} \"{}\" is too large or has too many digits",
                      kind, escape_bytes(text));
  }
  return static_cast<int64_t>(value);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  return parse_quantity(text, kSizeUnits, "size",
                        "a number and a unit, such as 200GB (powers of 1000: KB, MB, GB, TB, PB) "
                        "or 200GiB (powers of 1024: KiB, MiB, GiB, TiB, PiB)");
}

Result<Duration> parse_duration(std::string_view text) {
  if (trim_whitespace(text).ends_with('M')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the unit of \"{}\" can mean months or minutes: use d or min",
                      escape_bytes(text));
  }
  CAPFS_ASSIGN_OR_RETURN(
      const int64_t count,
      parse_quantity(text, kDurationUnits, "duration",
                     "a number and one of the units ns, us, ms, s, m, h and d, such as 10s"));
  return Duration(count);
}

std::string format_duration(Duration duration) {
  if (duration == Duration::zero()) return "0s";
  const Unit& unit = *std::ranges::find_if(kDurationUnits, [&](const Unit& candidate) {
    return duration.count() % static_cast<int64_t>(candidate.factor) == 0;
  });
  return fmt::format("{}{}", duration.count() / static_cast<int64_t>(unit.factor), unit.name);
}

Result<Address> parse_address(std::string_view text) {
  const std::string_view trimmed = trim_whitespace(text);
  const size_t colon = trimmed.rfind(':');
  std::string_view host = trimmed.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const bool is_host_valid = !host.empty() && std::ranges::all_of(host, [&](char character) {
    return is_name_character(character) || (has_brackets && (character == ':' || character == '%'));
  });
  const std::optional<uint16_t> port = colon == std::string_view::npos
                                           ? std::nullopt
                                           : parse_number<uint16_t>(trimmed.substr(colon + 1));
  if (!is_host_valid || !port) {
    return make_error(ErrorCode::kInvalidArgument,
                      "\"{}\" is not an address: expected host:port or [IPv6 address]:port, with a "
                      "port of at most 65535",
                      escape_bytes(text));
  }
  return Address{std::string(host), *port};
}

}  // namespace capfs
