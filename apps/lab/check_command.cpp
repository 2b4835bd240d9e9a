// `check` and `accept`: judge output folders that were written earlier.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "apps/lab/commands.h"
#include "common/base/error.h"
#include "lab/check/analysis.h"
#include "lab/check/folders.h"

namespace meshtime::lab {
namespace {

struct Arguments {
  std::vector<std::filesystem::path> folders;
  std::filesystem::path out;
};

check::Judgement judge(const Arguments& arguments) {
  for (const std::filesystem::path& folder : arguments.folders) {
    std::error_code absent;
    if (std::filesystem::equivalent(folder, arguments.out, absent)) {
      throw BadInput(fmt::format("--out {} would overwrite a folder that is being checked", folder.string()));
    }
  }
  return check::write_folder(check::read_folders(arguments.folders), arguments.out);
}

}  // namespace

void add_check_commands(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  const char* const folders_help = "What sim or run wrote; for a run on several hosts, each host's folder";

  CLI::App* check =
      app.add_subcommand("check", "Checks the promises again, and merges the output of several hosts");
  check->add_option("DIR", arguments->folders, folders_help)->required();
  check->add_option("--out", arguments->out, "Writes the merged tables and their report here");
  check->callback([arguments, &exit_code] {
    const check::Judgement judgement = judge(*arguments);
    fmt::print("{}", judgement.summary);
    exit_code = judgement.passed() ? 0 : 1;
  });

  CLI::App* accept = app.add_subcommand("accept", "Holds a run's figures against the goals for its events");
  accept->add_option("DIR", arguments->folders, folders_help)->required();
  accept->callback([arguments, &exit_code] {
    const check::Outcome outcome = check::read_folders(arguments->folders);
    const check::Analysis analysis(outcome);
    fmt::print("{}", check::acceptance_of(analysis));
    const bool missed = std::any_of(analysis.goals.begin(), analysis.goals.end(),
                                    [](const check::Goal& goal) { return goal.missed(); });
    exit_code = missed || analysis.violations.total() > 0 || analysis.has_unread() ? 1 : 0;
  });
}

}  // namespace meshtime::lab
