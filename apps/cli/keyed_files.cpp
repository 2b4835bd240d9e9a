#include "keyed_files.h"

#include <map>
#include <set>

#include "common/base/error.h"

namespace meshtime::cli {
namespace {

/// Whether what the other form of its key has found is this event's. With a twin in the batch, only its
/// reading can show that.
bool settles(const client::Outcome& found, const ipc::Event& event, bool has_twin) {
  if (found.fate != client::Fate::issued) return found.fate != client::Fate::refused;
  const Answer& answer = found.stamp.answer;
  return !has_twin || (event.at && event.at->boot == answer.boot && event.at->counter == answer.counter);
}

}  // namespace

std::vector<client::Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                             const std::vector<std::string>& files, const CommandKey& key,
                                             Nanos timeout) {
  if (key.text.empty()) throw BadInput("--retry-key must not be empty");
  const HostTime deadline = host_now() + timeout;
  const ipc::Captured now = device.capture(timeout);
  std::vector<ipc::Event> questions = events;
  std::map<Digest, int> of_content;
  for (std::size_t i = 0; i < events.size(); ++i) {
    const std::string named = key.text + '\0' + std::filesystem::path(files[i]).filename().string();
    events[i].at = events[i].at.value_or(now);
    events[i].retry_key = client::retry_key(key.by_name ? named : key.text, events[i].digest);
    questions[i].at = ipc::Captured{.boot = ipc::kNoBoot};
    questions[i].retry_key = client::retry_key(key.by_name ? key.text : named, events[i].digest);
    ++of_content[events[i].digest];
  }

  std::vector<client::Outcome> outcomes = device.stamp(std::move(questions), timeout);
  std::set<std::string> given;
  std::vector<std::size_t> places;
  std::vector<ipc::Event> unstamped;
  for (std::size_t i = 0; i < events.size(); ++i) {
    const bool taken = outcomes[i].fate == client::Fate::issued && given.contains(outcomes[i].stamp.id);
    if (!taken && settles(outcomes[i], events[i], of_content[events[i].digest] > 1)) {
      given.insert(outcomes[i].stamp.id);
      continue;
    }
    places.push_back(i);
    unstamped.push_back(events[i]);
  }
  if (places.empty()) return outcomes;
  std::vector<client::Outcome> fresh =
      device.stamp(std::move(unstamped), std::max<Nanos>(deadline - host_now(), 0));
  for (std::size_t i = 0; i < places.size(); ++i) outcomes[places[i]] = std::move(fresh[i]);
  return outcomes;
}

}  // namespace meshtime::cli
