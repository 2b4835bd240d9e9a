// meshtime-tape SCENARIO DEVICE TAPE: simulates the scenario, and writes down one device's calls.
#include <fstream>
#include <iostream>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/builder.h"
#include "device/roster/signed_roster.h"
#include "firmware/replay/tape.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"
#include "lab/world/power.h"

namespace meshtime::tape {
namespace {

constexpr DeviceId kRosterSize = 4'100;
constexpr DeviceId kEnrolments = 600;
/// The enrolments begin this long before the end, and come one with each timer.
constexpr Nanos kEnrolling = 15 * kSecond;

/// A vehicle that is never seen, so that it changes neither the voters nor the mine.
RosterEntry absent_device(DeviceId device) {
  return {.key = sha256(bytes_of(std::to_string(device))), .vehicle = true};
}

struct Plan {
  KeyPair authority;
  std::vector<std::pair<Nanos, std::string_view>> phases;  ///< When each ends. The last is the enrolments'.
  std::ofstream tape;
  std::size_t stamps_issued = 0;
};

class TapedCore final : public lab::Core {
 public:
  TapedCore(Identity identity, Counter now, CalendarTime calendar, Plan& plan) : plan_(plan) {
    write({.kind = Kind::roster, .bytes = roster_bytes(*identity.roster)});
    identity.clocks = {};  // The tape does not hold them.
    const Bytes who = encode(identity);
    const bool work_takes_time = identity.work_done_at != nullptr;
    if (work_takes_time) {
      identity.work_done_at = [this, done_at = identity.work_done_at] {
        const Counter done = done_at();
        work_done_.zigzag(done.ns);
        return done;
      };
    }
    device_ = std::make_unique<Device>(std::move(identity), now, calendar);
    note({Kind::start, now, calendar.ns, work_takes_time ? 1U : 0U, who});
  }

  void on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) override {
    device_->on_frame(frame, arrived, now, channel);
    note({Kind::frame, now, arrived.ns, channel, frame});
  }
  void on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes) override {
    device_->on_sent(token, sent, frame_bytes);
    note({Kind::sent, sent, static_cast<Nanos>(frame_bytes), token});
  }
  void on_dropped(std::uint32_t token, Counter now) override {
    device_->on_dropped(token, now);
    note({Kind::dropped, now, 0, token});
  }
  void on_disk(DiskResult&& result, Counter now) override {
    const Bytes given = encode(result);
    device_->on_disk(std::move(result), now);
    note({Kind::disk, now, 0, 0, given});
  }
  void on_calendar(CalendarTime calendar, Counter now) override {
    device_->on_calendar(calendar, now);
    note({Kind::calendar, now, calendar.ns});
  }
  void on_timer(Counter now) override {
    device_->on_timer(now);
    note({Kind::timer, now});
    if (phase_ == plan_.phases.size()) return;
    const bool enrolling = phase_ + 1 == plan_.phases.size();
    if (enrolling) enrol(now);
    if (enrolling ? device_->roster()->size() == kRosterSize + kEnrolments
                  : now.ns >= plan_.phases[phase_].first)
      write({Kind::phase, now, 0, 0, bytes_of(plan_.phases[phase_++].second)});
  }
  void stamp(const StampRequest& request, Counter now) override {
    device_->stamp(request, now);
    note({Kind::stamp, now, request.at.ns, request.ticket, request.digest});
  }
  [[nodiscard]] Answer answer(Counter at) const override {
    const Answer answer = device_->answer(at);
    write({.kind = Kind::answer, .now = at, .result = describe(answer)});
    return answer;
  }
  [[nodiscard]] Counter next_timer() const override { return device_->next_timer(); }
  DeviceOutput& output() override { return output_; }

 private:
  void enrol(Counter now) {
    const RosterPtr known = device_->roster();
    const RosterPtr longer =
        RosterAuthority(plan_.authority, lab::kSealed).enrol(*known, {{absent_device(known->size())}});
    const ByteView update = longer->section(longer->version());
    device_->offer_roster(update, now).raise<BadInput>();
    note({Kind::offer, now, 0, 0, update});
  }

  /// Writes a call down with what it gave, and passes that on.
  void note(Call call) {
    DeviceOutput asked = std::exchange(device_->output(), {});
    const Bytes result = describe(asked, device_->next_timer());
    const Writer work_done = std::exchange(work_done_, {});
    call.work_done = work_done.view();
    call.result = result;
    write(call);
    for (const StampResult& stamp : asked.stamps) plan_.stamps_issued += stamp.error.empty() ? 1U : 0U;
    std::ranges::move(asked.frames, std::back_inserter(output_.frames));
    std::ranges::move(asked.disk, std::back_inserter(output_.disk));
    std::ranges::move(asked.stamps, std::back_inserter(output_.stamps));
    if (asked.listen) output_.listen = std::move(asked.listen);
  }

  void write(const Call& call) const {
    const Bytes bytes = encode(call);
    Writer out;
    out.word(static_cast<std::uint32_t>(bytes.size()));
    out.raw(bytes);
    plan_.tape << as_text(out.view());
  }

  Plan& plan_;
  std::size_t phase_ = 0;
  Writer work_done_;
  DeviceOutput output_;
  std::unique_ptr<Device> device_;
};

void record(const lab::Scenario& scenario, lab::DeviceNumber taped, const std::string& path) {
  if (taped >= scenario.devices() || !lab::on_battery(scenario, taped) || scenario.events.empty())
    throw BadInput("the scenario needs an event, and the device must be on a battery");
  const lab::Cast cast(scenario);
  Plan plan{cast.authority(ed25519()),
            {{scenario.settle, "cold start"},
             {scenario.events.front().from - kSecond, "idle"},
             {scenario.duration - kEnrolling, "blast and split"},
             {scenario.duration, "enrolments"}},
            std::ofstream(path, std::ios::binary)};
  std::vector<RosterEntry> entries = cast.entries(ed25519());
  for (auto device = static_cast<DeviceId>(entries.size()); device < kRosterSize; ++device)
    entries.push_back(absent_device(device));
  const Bytes file = build_roster(plan.authority, cast.rules(), entries, ed25519(), lab::kSealed);

  RosterPtr roster;
  const auto cores = [&](Identity identity, Counter now,
                         CalendarTime calendar) -> std::unique_ptr<lab::Core> {
    if (!roster) roster = open_roster(file, identity.roster->scheme());
    identity.roster = roster;
    if (identity.device != cast.id_of(taped)) return lab::make_device(std::move(identity), now, calendar);
    return std::make_unique<TapedCore>(std::move(identity), now, calendar, plan);
  };
  // The checker knows only the small roster, so its judgement of records means nothing here.
  lab::simulate(scenario, {.cores = cores, .real_signatures = true});
  if (!plan.tape.flush()) throw BadInput("cannot write " + path);
  if (plan.stamps_issued == 0) throw NotProven("the device issued no stamp, so the tape would prove little");
}

}  // namespace
}  // namespace meshtime::tape

int main(int count, char** words) try {
  using namespace meshtime;
  const auto device = count == 4 ? parse_number<lab::DeviceNumber>(words[2]) : std::nullopt;
  if (!device) throw BadInput("usage: meshtime-tape SCENARIO DEVICE TAPE");
  tape::record(lab::load_scenario(words[1]), *device, words[3]);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
