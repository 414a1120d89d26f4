#pragma once

// Declares subcommands and options. Only command_line.cc includes CLI11, which compiles slowly.

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/config_file.h"
#include "base/result.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace capfs {

// The options that the user gave, by name, such as {"--cache-size", "1GiB"}.
using OptionValues = std::map<std::string, std::string>;

// Returns one "name=value" argument for each entry.
std::vector<std::string> format_arguments(const OptionValues& values);

struct OptionDescription {
  std::string name;  // "--name", or "NAME" for a positional argument.
  std::string help;
  bool is_required = false;
};

// A handle to a command under construction. An option's target keeps its value, which is shown as
// the default, unless the user gives the option. Targets must outlive run_command_line().
class Command {
 public:
  explicit Command(CLI::App& application) : application_(&application) {}

  Command add_subcommand(const std::string& name, const std::string& description);
  // Returns a handle to this command whose options are listed under `title`. Those that the user
  // gives are also stored in `given_values`, if set, so that they can be passed to another process.
  Command add_group(std::string title, OptionValues* given_values = nullptr) const;

  // Makes `run` the action of this command, and returns the options that it will receive.
  template <typename Options>
  Options& set_action(Result<void> (*run)(const Options&)) {
    auto options = std::make_shared<Options>();
    set_callback([run, options] { return run(*options); });
    return *options;
  }

  // Makes it a usage error to give none of the options with these names.
  void require_any_option(std::vector<std::string> names);

  void add_flag(const OptionDescription& option, bool& target);
  void add_text(const OptionDescription& option, std::string& target);
  void add_path(const OptionDescription& option, std::filesystem::path& target);
  // May be repeated. If `delimiter` is not 0, it separates the values in one argument.
  void add_list(const OptionDescription& option, std::vector<std::string>& target, char delimiter);
  void add_choice(const OptionDescription& option, std::string& target,
                  std::vector<std::string> choices);
  void add_size(const OptionDescription& option, uint64_t& target, uint64_t minimum = 0);
  void add_address(const OptionDescription& option, std::optional<Address>& target);

  // For these two, `target` may also be a std::optional.
  template <typename Target>
  void add_count(const OptionDescription& option, Target& target, uint32_t minimum,
                 uint32_t maximum) {
    add_option(option, "N", format_default(target), [=, &target](std::string_view text) {
      return assign_value(target, parse_count(text, minimum, maximum));
    });
  }
  template <typename Target>
  void add_duration(const OptionDescription& option, Target& target) {
    add_option(option, "DURATION", format_default(target), [&target](std::string_view text) {
      return assign_value(target, parse_duration(text));
    });
  }

 private:
  using Parser = std::function<Result<void>(std::string_view)>;

  template <typename Target, typename Value>
  static Result<void> assign_value(Target& target, Result<Value> value) {
    CAPFS_ASSIGN_OR_RETURN(target, std::move(value));
    return {};
  }
  static Result<uint32_t> parse_count(std::string_view text, uint32_t minimum, uint32_t maximum);
  static std::string format_default(uint64_t count) { return std::to_string(count); }
  static std::string format_default(Duration duration) { return format_duration(duration); }
  template <typename Value>
  static std::string format_default(const std::optional<Value>& /*value*/) {
    return "";
  }

  void add_option(const OptionDescription& option, const std::string& type_name,
                  const std::string& default_text, Parser parse);
  void set_callback(std::function<Result<void>()> run);

  CLI::App* application_;
  std::string group_title_ = "Options";
  OptionValues* given_values_ = nullptr;
};

// Runs the action that the arguments select, and returns the exit status: 0 on success, 1 if the
// action failed, and 2 for invalid arguments. Prints the cause of a failure to stderr.
int run_command_line(int argument_count, char** arguments, void (*add_commands)(Command root));

}  // namespace capfs
