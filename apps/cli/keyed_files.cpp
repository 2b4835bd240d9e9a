#include "keyed_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "common/base/error.h"
#include "device/record/record.h"

namespace meshtime::cli {
namespace {

/// Whether a stamp that a key has found can be this event's. Among twins, one that was captured must have its
/// own reading.
bool fits(const ipc::Stamped& stamp, const ipc::Event& event, bool has_twin) {
  if (!event.label.empty() && decode_record(stamp.record).stamp().label != event.label) return false;
  return !has_twin || !event.at ||
         (event.at->boot == stamp.answer.boot && event.at->counter == stamp.answer.counter);
}

/// Which of the files that claim a stamp made under the plain key is its own, if anything shows that.
std::optional<std::size_t> owner_among(const std::vector<std::size_t>& places, const client::Outcome& found,
                                       const ipc::Event& first, const CommandKey& key) {
  const auto owner =
      std::ranges::find_if(places, [&](std::size_t place) { return key.recorded(place) == found.stamp.id; });
  if (owner != places.end()) return *owner;
  // Files that were captured at its very moment are all as good as its owner. A freed one shows no label or
  // moment.
  const bool is_plain = found.fate == client::Fate::issued ? places.size() == 1 || first.at
                                                           : places.size() == 1 && first.label.empty();
  return is_plain ? std::optional(places[0]) : std::nullopt;
}

client::Outcome in_doubt(const std::string& id) {
  return {.fate = client::Fate::unknown,
          .stamp = {.error = fmt::format("this key has stamped this content as {}, and nothing shows for "
                                         "which file. Put its record in the "
                                         "folder as that file's, with `meshtime get` or `export`, and run "
                                         "this again; or use another key if it was none of these",
                                         id)}};
}

}  // namespace

std::vector<client::Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                             const std::vector<std::string>& files, const CommandKey& key,
                                             Nanos timeout) {
  if (key.text.empty()) throw BadInput("--retry-key must not be empty");
  const HostTime deadline = host_now() + timeout;
  const ipc::Captured now = device.capture(timeout);
  const auto key_of = [&](std::size_t place, bool by_name) {
    const std::string name = std::filesystem::path(files[place]).filename();
    return client::retry_key(by_name ? key.text + '\0' + name : key.text, events[place].digest);
  };
  std::map<Digest, int> of_content;
  for (const ipc::Event& event : events) ++of_content[event.digest];

  std::vector<client::Outcome> outcomes(events.size());
  std::vector<std::size_t> open(events.size());
  std::iota(open.begin(), open.end(), 0);
  // Sends a request for each event that is still open, and closes those that the reply settles.
  const auto ask = [&](const auto& request, const auto& settles) {
    if (open.empty()) return;
    std::vector<ipc::Event> requests(open.size());
    std::ranges::transform(open, requests.begin(), request);
    std::vector<client::Outcome> replies =
        device.stamp(std::move(requests), std::max<Nanos>(deadline - host_now(), 0));
    const std::vector<std::size_t> asked = std::exchange(open, {});
    for (std::size_t i = 0; i < asked.size(); ++i) {
      outcomes[asked[i]] = std::move(replies[i]);
      if (!settles(asked[i])) open.push_back(asked[i]);
    }
  };

  // Those whom the stamp under a plain key fits, by its id.
  std::map<std::string, std::vector<std::size_t>> claimants;
  for (const bool own : {true, false}) {
    const auto look_up = [&](std::size_t place) {
      return ipc::Event{.digest = events[place].digest,
                        .at = ipc::Captured{.boot = ipc::kNoBoot},
                        .retry_key = key_of(place, own == key.by_name)};
    };
    ask(look_up, [&](std::size_t place) {
      const client::Outcome& found = outcomes[place];
      const bool is_issued = found.fate == client::Fate::issued;
      if (!is_issued && found.fate != client::Fate::archived) return found.fate != client::Fate::refused;
      const bool has_twin = !own && of_content[events[place].digest] > 1;
      if (is_issued && !fits(found.stamp, events[place], has_twin)) return false;
      if (!own) claimants[found.stamp.id].push_back(place);
      return true;
    });
  }
  for (const auto& [id, places] : claimants) {
    const std::optional<std::size_t> owner = owner_among(places, outcomes[places[0]], events[places[0]], key);
    for (const std::size_t place : places) {
      if (!owner) outcomes[place] = in_doubt(id);
      if (owner && place != owner) open.push_back(place);
    }
  }
  std::ranges::sort(open);
  const auto stamp = [&](std::size_t place) {
    ipc::Event event = events[place];
    event.at = event.at.value_or(now);
    event.retry_key = key_of(place, key.by_name);
    return event;
  };
  ask(stamp, [](std::size_t /*place*/) { return true; });
  return outcomes;
}

}  // namespace meshtime::cli
