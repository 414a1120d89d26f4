#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <cstdio>
#include <iostream>
#include <span>
#include <utility>

#include "base/text.h"

namespace capfs {
namespace {

constexpr int kUsageExitStatus = 2;

std::string format_size(uint64_t size) {
  for (const auto& [unit, name] : {std::pair{kGiB, "GiB"},
                                   {1'000'000'000, "GB"},
                                   {kMiB, "MiB"},
                                   {1'000'000, "MB"},
                                   {kKiB, "KiB"}}) {
    if (size != 0 && size % unit == 0) return fmt::format("{}{}", size / unit, name);
  }
  return std::to_string(size);
}

// Prints the cause, and the command whose help applies.
int report_usage_error(const CLI::App& root, std::string cause) {
  const CLI::App* command = &root;
  std::string command_name = root.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_name += " " + command->get_name();
  }
  // CLI11 reports a missing argument first, although a misspelled one is the likely cause.
  if (root.remaining_size(/*recurse=*/true) > 0) {
    cause = fmt::format("unexpected argument \"{}\"", escape_bytes(root.remaining(true).front()));
  }
  fmt::print(stderr, "capfs: {}\nRun '{} --help' for the usage.\n", cause, command_name);
  return kUsageExitStatus;
}

// CLI11 parses `--NAME=` as `--NAME`, which sets a flag, or takes the next argument as the value.
void reject_empty_values(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    const size_t separator = argument.find('=');
    if (!argument.starts_with("--") || separator == std::string_view::npos) continue;
    // CLI11 takes "{}" for an empty value too.
    const std::string_view value = argument.substr(separator + 1);
    if (value.empty() || value == "{}") {
      throw CLI::ValidationError(escape_bytes(argument.substr(0, separator)), "the value is empty");
    }
  }
}

// Returns the exit status of a command that has succeeded, which is 1 if its output was lost.
int finish_output() {
  std::cout.flush();
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return 0;
  fmt::print(stderr, "capfs: {}\n",
             make_system_error(errno, "write to the standard output").value().message);
  return 1;
}

}  // namespace

std::vector<std::string> format_arguments(const OptionValues& values) {
  std::vector<std::string> arguments;
  arguments.reserve(values.size());
  for (const auto& [name, value] : values) arguments.push_back(name + "=" + value);
  return arguments;
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  application_->require_subcommand(1);
  return Command(*application_->add_subcommand(name, description));
}

Command Command::add_group(std::string title, OptionValues* given_values) const {
  Command group(*application_);
  group.group_title_ = std::move(title);
  group.given_values_ = given_values;
  return group;
}

void Command::require_any_option(std::vector<std::string> names) {
  application_->parse_complete_callback([application = application_, names = std::move(names)] {
    if (std::ranges::none_of(names,
                             [&](const auto& name) { return application->count(name) > 0; })) {
      throw CLI::RequiredError(fmt::format("one of {}", fmt::join(names, ", ")));
    }
  });
}

void Command::add_flag(const OptionDescription& option, bool& target) {
  const auto store_flag = [&target, name = option.name, values = given_values_](int64_t count) {
    target = count > 0;
    if (values != nullptr) (*values)[name] = target ? "true" : "false";
  };
  // By default, CLI11 adds up the values of a repeated flag, and parses other text as a number.
  application_->add_flag_function(option.name, store_flag, option.help)
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
      ->check([](const std::string& text) -> std::string {
        if (text == "true" || text == "false") return "";
        return fmt::format("\"{}\" is not true or false", escape_bytes(text));
      })
      ->group(group_title_);
}

void Command::add_text(const OptionDescription& option, std::string& target) {
  add_option(option, "TEXT", target, [&target](std::string_view text) -> Result<void> {
    // An unset shell variable must not select the default, or the root directory.
    if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "the value is empty");
    target = text;
    return {};
  });
}

void Command::add_path(const OptionDescription& option, std::filesystem::path& target) {
  add_option(option, "PATH", target, [&target](std::string_view text) -> Result<void> {
    if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
    target = text;
    return {};
  });
}

void Command::add_list(const OptionDescription& option, std::vector<std::string>& target,
                       char delimiter) {
  application_->add_option(option.name, target, option.help)
      ->required(option.is_required)
      ->delimiter(delimiter)
      ->allow_extra_args(!option.name.starts_with("-"))
      ->group(group_title_);
}

void Command::add_choice(const OptionDescription& option, std::string& target,
                         std::vector<std::string> choices) {
  const std::string choice_list = fmt::format("{}", fmt::join(choices, "|"));
  add_option(option, choice_list, target,
             [&target, choice_list, choices = std::move(choices)](auto text) -> Result<void> {
               if (std::ranges::find(choices, text) == choices.end()) {
                 return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not one of {}",
                                   escape_bytes(text), choice_list);
               }
               target = text;
               return {};
             });
}

void Command::add_size(const OptionDescription& option, uint64_t& target, uint64_t minimum) {
  add_option(option, "SIZE", format_size(target), [=, &target](auto text) -> Result<void> {
    CAPFS_ASSIGN_OR_RETURN(target, parse_size(text));
    if (target >= minimum) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} is less than the minimum, {}",
                      format_size(target), format_size(minimum));
  });
}

void Command::add_address(const OptionDescription& option, std::optional<Address>& target) {
  add_option(option, "HOST:PORT", "", [&target](std::string_view text) {
    return assign_value(target, parse_address(text));
  });
}

Result<uint32_t> Command::parse_count(std::string_view text, uint32_t minimum, uint32_t maximum) {
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end() && count >= minimum && count <= maximum) {
    return count;
  }
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not an integer between {} and {}",
                    escape_bytes(text), minimum, maximum);
}

void Command::add_option(const OptionDescription& option, const std::string& type_name,
                         const std::string& default_text, Parser parse) {
  const auto store_value = [parse = std::move(parse), name = option.name,
                            values = given_values_](const std::string& text) {
    const Result<void> result = parse(text);
    if (!result) throw CLI::ValidationError(name, result.error().message);
    if (values != nullptr) (*values)[name] = text;
  };
  application_->add_option_function<std::string>(option.name, store_value, option.help)
      ->required(option.is_required)
      ->type_name(type_name)
      ->default_str(option.is_required ? "" : default_text)
      ->group(group_title_);
}

void Command::set_callback(std::function<Result<void>()> run) {
  application_->final_callback([run = std::move(run)] {
    const Result<void> result = run();
    if (!result) throw CLI::RuntimeError(result.error().message, 1);
  });
}

int run_command_line(int argument_count, char** arguments, void (*add_commands)(Command root)) {
  CLI::App root("A shared network file system with coherent client caches", "capfs");
  root.set_version_flag("--version", "capfs " CAPFS_VERSION);
  add_commands(Command(root));
  try {
    reject_empty_values({arguments, static_cast<size_t>(argument_count)});
    root.parse(argument_count, arguments);
    return finish_output();
  } catch (const CLI::Success& request) {
    root.exit(request);
    return finish_output();
  } catch (const CLI::RuntimeError& error) {
    std::fflush(stdout);
    fmt::print(stderr, "capfs: {}\n", error.what());
    return 1;
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return root.exit(error);  // --version
    return report_usage_error(root, error.what());
  } catch (const std::system_error& error) {  // From fmt::print(), beyond the stream's buffer.
    fmt::print(stderr, "capfs: {}\n", error.what());
    return 1;
  }
}

}  // namespace capfs
