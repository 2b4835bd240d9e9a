#include "host/daemon/roster_saver.h"

#include <spdlog/spdlog.h>

#include "host/provision/folder.h"

namespace meshtime {
namespace {

/// A bulk enrolment arrives as many updates, and each save rewrites the whole file.
constexpr Nanos kBetweenSaves = 2 * kSecond;
constexpr Nanos kAfterFailure = 30 * kSecond;

}  // namespace

RosterSaver::RosterSaver(std::filesystem::path folder, EventLoop& loop, DiskThread& disk, Device& device,
                         Platform& platform)
    : folder_(std::move(folder)),
      loop_(loop),
      disk_(disk),
      device_(device),
      platform_(platform),
      saved_(device.roster()->version()) {}

void RosterSaver::finish() {
  not_before_ = platform_.now();
  saving_ = false;
  check();
}

void RosterSaver::check() {
  if (saving_ || (saved_ == device_.roster()->version() && !in_doubt_) || platform_.now() < not_before_)
    return;
  saving_ = true;
  in_doubt_ = false;
  // The chore may outlive this object, so only what it posts back may touch `this`.
  disk_.run([this, &loop = loop_, folder = folder_, roster = device_.roster()] {
    std::optional<KeyPair> key;
    std::string problem;
    try {
      update_folder(folder, *roster);
      key = newest_key(folder);
    } catch (const std::exception& error) {
      problem = error.what();
    }
    loop.post([this, key, problem, version = roster->version()] {
      const Counter now = platform_.now();
      if (key) device_.add_key(*key, now);
      saving_ = false;
      in_doubt_ = in_doubt_ || !problem.empty();
      not_before_ = now + (problem.empty() ? kBetweenSaves : kAfterFailure);
      if (!problem.empty())
        return spdlog::error("roster version {} is not saved, or its key not read: {}", version, problem);
      if (std::exchange(saved_, version) != version) spdlog::info("roster version {}", version);
    });
  });
}

}  // namespace meshtime
