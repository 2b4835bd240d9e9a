// meshtime, the client: parses the command line, runs one command, and turns failures into exit codes.
// Its newer interface takes longer to set up than to hash a row.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>

#include "command.h"
#include "common/base/error.h"
#include "common/crypto/fast_hash.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using Options = std::vector<std::pair<Parameter, const CLI::Option*>>;

const CLI::Option* declare(CLI::App& app, const Parameter& parameter) {
  if (parameter.kind == Parameter::flag)
    return app.add_flag(parameter.name)->disable_flag_override()->description(parameter.help);
  CLI::Option* option = app.add_option(parameter.name)->description(parameter.help);
  option->required(parameter.kind == Parameter::required || parameter.kind == Parameter::one_or_more);
  if (parameter.kind == Parameter::one_or_more || parameter.kind == Parameter::any_number ||
      parameter.kind == Parameter::words) {
    option->expected(1, -1)
        ->allow_extra_args(option->get_positional() || parameter.kind == Parameter::words)
        ->take_all();
  }
  if (!parameter.name.starts_with("-") || !parameter.fallback.empty())
    option->default_str(parameter.fallback);
  return option->type_name(parameter.name.starts_with("-") ? "VALUE" : "");
}

Options declare(CLI::App& app, const std::vector<Parameter>& parameters) {
  Options options;
  for (const Parameter& parameter : parameters) options.emplace_back(parameter, declare(app, parameter));
  return options;
}

/// The parser reads `[a,b]` as a list, drops `++`, and takes the next word for the value of `--name=`. A zero
/// byte, which no argument can have, hides these from it.
std::vector<std::string> shielded_words(int argc, char** argv) {
  std::vector<std::string> words(argv + std::min(argc, 1), argv + argc);
  for (std::string& word : words) {
    if (word.starts_with('[') || word == "++" || (word.starts_with("--") && word.ends_with('=')))
      word += '\0';
  }
  std::ranges::reverse(words);
  return words;
}

void collect(const Options& options, Arguments::Values& values) {
  for (const auto& [parameter, option] : options) {
    std::vector<std::string>& list = values[parameter.name] = option->results();
    for (std::string& word : list) std::erase(word, '\0');
    if (list.empty() && !parameter.fallback.empty()) list.push_back(parameter.fallback);
  }
}

struct Declared {
  Command command;
  const CLI::App* app = nullptr;
  Options options;
};

Declared declare(CLI::App& root, Command command) {
  const std::size_t space = command.name.find(' ');
  CLI::App* parent = space == std::string::npos ? &root : root.get_subcommand(command.name.substr(0, space));
  CLI::App* app = parent->add_subcommand(command.name.substr(space + 1), command.help);
  app->require_subcommand(0, command.run ? 0 : 1);
  Options options = declare(*app, command.parameters);
  return {std::move(command), app, std::move(options)};
}

/// Says what the parameter is for, as advice to run a command seldom spells out all that it needs.
[[noreturn]] void refuse_as_missing(const std::vector<Declared>& commands, const CLI::RequiredError& error) {
  for (const Declared& declared : commands) {
    for (const auto& [parameter, option] : declared.options) {
      if (declared.app->parsed() && option->get_required() && option->empty())
        throw BadInput(parameter.name + " is required. " + parameter.help + " (see --help)");
    }
  }
  throw BadInput(error.what());
}

/// With the processor's own instructions, if it has any.
Digest openssl_sha256(ByteView bytes) {
  SHA256_CTX state;
  Digest digest{};
  SHA256_Init(&state);
  SHA256_Update(&state, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &state);
  return digest;
}

int run(int argc, char** argv) {
  use_sha256(openssl_sha256);
  CLI::App root("Ask a meshtime device the time, stamp events, and check their records.", "meshtime");
  root.fallthrough()->require_subcommand(0, 1);
  root.set_version_flag("--version", "meshtime " MESHTIME_VERSION);
  root.footer(
      "Every command takes --json, --zone and --device. Exit codes: 0 yes, 1 no, 2 bad usage or input.");
  const Options globals = declare(
      root,
      std::vector<Parameter>{
          {"--json", Parameter::flag, "Print JSON, errors included"},
          {"--zone", Parameter::optional, "The zone of times, as in +10:00 or Australia/Brisbane", "UTC"},
          {"--device", Parameter::optional,
           "The device's folder (default: $MESHTIME_DEVICE, or the installed daemon's)"}});
  std::vector<Declared> commands;
  for (Command& command : all_commands()) commands.push_back(declare(root, std::move(command)));

  try {
    root.parse(shielded_words(argc, argv));
  } catch (const CLI::Success& done) {
    return root.exit(done);
  } catch (const CLI::RequiredError& error) {
    refuse_as_missing(commands, error);
  } catch (const CLI::ParseError& error) {
    throw BadInput(std::string(error.what()) + " (see --help)");
  }
  for (const Declared& declared : commands) {
    if (!declared.app->parsed() || !declared.command.run) continue;
    Arguments::Values values;
    collect(globals, values);
    collect(declared.options, values);
    use_zone(values["--zone"].at(0));
    return declared.command.run(Arguments(std::move(values)));
  }
  throw BadInput("name a command\n" + root.help());
}

int fail(bool json, const std::exception& error, int code) {
  if (json) {
    print(Json::object().set("error", error.what()).set("exit_code", code));
  } else {
    warn(error.what());
  }
  return code;
}

}  // namespace
}  // namespace meshtime::cli

int main(int argc, char** argv) {
  using namespace meshtime::cli;
  const bool json = std::any_of(argv, argv + argc, [](std::string_view word) { return word == "--json"; });
  int code = kNo;
  try {
    code = run(argc, argv);
  } catch (const meshtime::BadInput& error) {
    code = fail(json, error, kBadUsage);
  } catch (const std::exception& error) {
    code = fail(json, error, kNo);
  }
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return code;
  warn("cannot write to standard output");
  return code == kYes ? kNo : code;
}
