#include "lab/run/console.h"

#include <future>

#include "common/base/error.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::chrono::seconds kPatience{10};

}  // namespace

template <class Result>
Result Console::call(std::function<void(std::function<void(Result)>)> work) {
  auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  {
    const std::lock_guard lock(mutex_);
    if (closed_) throw BadInput("the mine has stopped");
    calls_.emplace_back([promise = std::move(promise), work = std::move(work)] {
      try {
        work([promise](Result result) { promise->set_value(std::move(result)); });
      } catch (const BadInput&) {
        promise->set_exception(std::current_exception());
      }
    });
  }
  if (future.wait_for(kPatience) != std::future_status::ready) throw UnknownOutcome("no reply within 10 s");
  try {
    return future.get();
  } catch (const std::future_error&) {
    throw BadInput("the mine has stopped");
  }
}

void Console::serve() {
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> calls = std::exchange(calls_, {});
  lock.unlock();
  for (const auto& each : calls) each();
}

void Console::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
  calls_.clear();
}

Snapshot Console::snapshot() {
  return call<Snapshot>([this](const auto& done) { done(look()); });
}

std::uint32_t Console::inject(const std::string& toml) {
  return call<std::uint32_t>([this, toml](const auto& done) { done(stage_->inject(toml)); });
}

void Console::end(std::uint32_t number) {
  call<bool>([this, number](const auto& done) {
    stage_->end(number);
    done(true);
  });
}

ipc::Stamped Console::stamp(DeviceNumber device, const Digest& digest) {
  return call<ipc::Stamped>([=, this](const auto& done) { parts_.clients->stamp(device, digest, done); });
}

Snapshot Console::look() const {
  Snapshot seen{.now = std::max<Nanos>(parts_.board->now(), 0)};
  parts_.mine->plan(seen.now);
  std::set<DeviceNumber> flagged;
  for (const auto& [accuser, accused] : flags_) flagged.insert(accused);
  for (const DeviceNumber device : devices_) {
    const Clients::Latest& latest = parts_.clients->latest()[device];
    seen.devices.push_back({device, parts_.mine->place_of(device, seen.now),
                            parts_.fleet->running(device, seen.now), flagged.contains(device),
                            std::max<Nanos>(latest.at, 0), latest.answer});
  }
  for (const auto& [number, event] : stage_->events()) {
    const Cue& cue = stage_->cue(number);
    if (event.to <= seen.now || (!cue.injected() && event.from > seen.now)) continue;
    seen.events.push_back({number, cue.injected(), event, cue.chosen.list()});
  }
  return seen;
}

void Console::note_flag(const entry::Flag& flag) {
  parts_.logbook->add(flag);
  if (flag.reason.empty()) {
    flags_.erase({flag.accuser, flag.accused});
  } else {
    flags_.emplace(flag.accuser, flag.accused);
  }
}

void Console::drop_flags(DeviceNumber accuser) {
  for (auto flag = flags_.lower_bound({accuser, 0}); flag != flags_.end() && flag->first == accuser;) {
    note_flag({parts_.board->now(), accuser, (flag++)->second, ""});
  }
}

}  // namespace meshtime::lab::processes
