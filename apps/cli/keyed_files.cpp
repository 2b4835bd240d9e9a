#include "keyed_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "common/base/error.h"
#include "device/log/store/retry_keys.h"

namespace meshtime::cli {
namespace {

using client::Fate;
using client::Outcome;

bool is_found(const Outcome& outcome) {
  return outcome.fate == Fate::issued || outcome.fate == Fate::archived;
}

bool has_label_of(const Record& record, const ipc::Event& event) {
  return event.label.empty() || record.stamp().label == event.label;
}

bool has_moment_of(const Record& record, const ipc::Event& event) {
  return !event.at || *event.at == ipc::Captured{record.stamp().answer.counter, record.entry.log.boot};
}

/// Whether nothing that was given for the event tells it from the record's.
bool fits(const Record& record, const ipc::Event& event) {
  return has_label_of(record, event) && has_moment_of(record, event);
}

/// Absent for a stamp that has only its number, as one of `--out`, a library or version 0.3.
std::optional<RetryKey> name_key_of(const Record& record) {
  std::vector<KeyedStamp> keys = keyed_stamps(record.entry);
  std::erase_if(keys, [&](const KeyedStamp& each) { return each.id.index != record.id().index; });
  return keys.size() > 1 ? std::optional(keys[1].key) : std::nullopt;
}

Outcome in_doubt(const std::string& id, std::string_view why) {
  return {.fate = Fate::unknown,
          .stamp = {.error = fmt::format("this key has stamped this content as {}, {}", id, why)}};
}

Outcome in_doubt_beside(const FiledRecord& filed) {
  return in_doubt(to_string(filed.record.id()),
                  fmt::format("under the name '{}', and nothing shows whether this is the same event. If it "
                              "is, its record is {}. If not, use another key",
                              filed.name, filed.path.string()));
}

Outcome in_doubt_of_moment(const std::string& id) {
  return in_doubt(id,
                  "at another moment. If that is the same event, run this again without --at. If not, use "
                  "another key");
}

Outcome in_doubt_of_name(const std::string& id) {
  return in_doubt(id,
                  "for a file of another name. If this is that file, give it its first name, or fetch its "
                  "record with `meshtime get`. If not, use another key");
}

Outcome in_doubt_among_twins(const std::string& id) {
  return in_doubt(
      id,
      "and nothing shows for which file. Put its record in the folder as that file's, with "
      "`meshtime get` or `export`, and run this again; or use another key if it was none of these");
}

/// The device words its doubt for the event that has the stamp, which may be a twin.
Outcome in_doubt_of_owner(const Outcome& unsettled) {
  static const std::regex kId("[0-9]+-[0-9a-f]{16}-[0-9]+-[0-9]+");
  std::smatch id;
  if (!std::regex_search(unsettled.stamp.error, id, kId)) return unsettled;
  return in_doubt(id.str(),
                  "which is in doubt and may be another file's. This try stamps nothing for this one: see "
                  "`meshtime status`, and run it again");
}

/// The files of one content that have no stamps under their names, and what else its key has stamped.
struct Twins {
  std::vector<std::size_t> places;
  std::map<std::size_t, Outcome> numbered;
  std::size_t looked_up = 0;  ///< Numbers.

  /// Past the last number in use, as a try that was refused in part leaves gaps.
  [[nodiscard]] std::size_t to_look_up() const {
    return (numbered.empty() ? 0 : numbered.rbegin()->first + 1) + places.size() + 1;
  }
};

/// A stamp under the key that no file of the batch has by its name.
struct Stranger {
  std::size_t number = 0;
  Outcome outcome;
  std::optional<Record> record;  ///< Absent once it is freed.
};

class KeyedBatch {
 public:
  KeyedBatch(client::Client& device, std::vector<ipc::Event> events, const std::vector<std::string>& files,
             const CommandKey& key, Nanos timeout)
      : device_(device),
        events_(std::move(events)),
        key_(key),
        left_(timeout),
        now_(device.capture(timeout)),
        signs_names_(key.signs_names && key.signs_names(timeout)) {
    for (const std::string& file : files) names_.push_back(std::filesystem::path(file).filename());
  }

  std::vector<Outcome> run() && {
    look_up_names();
    while (look_up_numbers()) {
    }
    for (auto& [digest, twins] : unstamped_) settle(twins);
    stamp();
    return std::move(outcomes_);
  }

 private:
  struct Order {
    std::size_t place = 0;
    RetryKey key{};
    std::optional<RetryKey> name_key;
  };

  [[nodiscard]] RetryKey name_key(std::size_t place) const {
    return client::retry_key(key_.text + '\0' + names_[place], events_[place].digest);
  }

  /// No file's name has a stroke.
  [[nodiscard]] RetryKey number_key(const Digest& digest, std::size_t number) const {
    return client::retry_key(number == 0 ? key_.text : key_.text + '\0' + fmt::format("/{}", number), digest);
  }

  static ipc::Event look_up(const Digest& digest, const RetryKey& key) {
    return {digest, ipc::Captured{.boot = ipc::kNoBoot}, key};
  }

  std::vector<Outcome> ask(std::span<const ipc::Event> requests) {
    std::vector<Outcome> replies;
    while (replies.size() < requests.size()) {
      const auto some =
          requests.subspan(replies.size(), std::min(requests.size() - replies.size(), client::kMaxEvents));
      const HostTime began = host_now();
      std::ranges::move(device_.stamp({some.begin(), some.end()}, left_), std::back_inserter(replies));
      left_ = std::max<Nanos>(left_ - (host_now() - began), 0);
    }
    return replies;
  }

  void look_up_names() {
    std::vector<ipc::Event> requests;
    for (std::size_t place = 0; place < events_.size(); ++place)
      requests.push_back(look_up(events_[place].digest, name_key(place)));
    if (requests.size() > client::kMaxEvents)
      throw BadInput(fmt::format("one batch holds at most {} events", client::kMaxEvents));
    outcomes_ = ask(requests);
    for (std::size_t place = 0; place < events_.size(); ++place) {
      if (outcomes_[place].fate == Fate::refused) unstamped_[events_[place].digest].places.push_back(place);
      if (is_found(outcomes_[place])) give(outcomes_[place], place, name_key(place));
    }
  }

  /// False once there are no more to look up.
  bool look_up_numbers() {
    std::vector<ipc::Event> requests;
    std::vector<std::pair<Twins*, std::size_t>> asked;
    for (auto& [digest, twins] : unstamped_) {
      const bool is_unknown =
          !std::ranges::all_of(twins.numbered, [](const auto& each) { return is_found(each.second); });
      if (is_unknown || twins.looked_up >= twins.to_look_up()) continue;
      for (const std::size_t end = std::max(twins.to_look_up(), 2 * twins.looked_up);
           twins.looked_up < end;) {
        requests.push_back(look_up(digest, number_key(digest, twins.looked_up)));
        asked.emplace_back(&twins, twins.looked_up++);
      }
    }
    std::vector<Outcome> replies = ask(requests);
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (replies[i].fate != Fate::refused) asked[i].first->numbered[asked[i].second] = std::move(replies[i]);
    }
    return !asked.empty();
  }

  void settle(Twins& twins) {
    std::vector<Stranger> strangers;
    for (const auto& [number, outcome] : twins.numbered) {
      if (!is_found(outcome)) {
        const Outcome doubt = key_.recorded || number > 0 ? in_doubt_of_owner(outcome) : outcome;
        for (const std::size_t place : twins.places) outcomes_[place] = doubt;
        return;
      }
      if (claimed_.contains(outcome.stamp.id)) continue;
      strangers.push_back({number, outcome});
      if (outcome.fate == Fate::issued) strangers.back().record = decode_record(outcome.stamp.record);
    }
    give_to_owners(strangers, twins.places);
    const bool is_alone = twins.places.size() == 1;
    std::erase_if(twins.places, [&](std::size_t place) { return is_settled_by(strangers, place, is_alone); });
    number(twins);
  }

  /// A stamp is a file's if it signs that name, as one that a racing try has just made; or if its record lies
  /// where the file's is to go. Version 0.3 wrote one record for every twin. Each that it fits keeps it, as a
  /// new stamp would date that event by its retry.
  void give_to_owners(std::vector<Stranger>& strangers, std::vector<std::size_t>& places) {
    if (strangers.empty()) return;
    std::map<RetryKey, std::size_t> by_name;
    std::map<std::string, std::vector<std::size_t>> by_record;
    for (const std::size_t place : places) {
      by_name[name_key(place)] = place;
      const std::optional<Record> record = key_.recorded ? key_.recorded(place) : std::nullopt;
      if (!record || record->entry.stamps.empty()) continue;
      const auto [held, is_first] = by_record.try_emplace(to_string(record->id()), 1, place);
      if (is_first || !fits(*record, events_[place])) continue;
      if (!fits(*record, events_[held->second.front()])) held->second.clear();
      if (held->second.empty() || !name_key_of(*record)) held->second.push_back(place);
    }
    std::erase_if(strangers, [&](const Stranger& each) {
      const std::optional<RetryKey> signed_name = each.record ? name_key_of(*each.record) : std::nullopt;
      const auto named = signed_name ? by_name.find(*signed_name) : by_name.end();
      const auto recorded = by_record.find(each.outcome.stamp.id);
      if (named == by_name.end() && recorded == by_record.end()) return false;
      for (const std::size_t owner : named != by_name.end() ? std::vector{named->second} : recorded->second) {
        if (std::erase(places, owner) > 0)
          give(each.outcome, owner, number_key(events_[owner].digest, each.number));
      }
      return claimed_.contains(each.outcome.stamp.id);
    });
  }

  /// False if every stranger is another event's, so that the file needs a stamp of its own.
  bool is_settled_by(const std::vector<Stranger>& strangers, std::size_t place, bool is_alone) {
    const ipc::Event& event = events_[place];
    const Stranger* plain = nullptr;
    for (const Stranger& each : strangers) {
      const bool has_name = each.number > 0 || (each.record && name_key_of(*each.record));
      // With no folder the key is one event's, as in the libraries.
      if (!has_name && !key_.recorded) {
        give(each.outcome, place, number_key(event.digest, 0));
        if (!each.record) {
          outcomes_[place].stamp.error +=
              ". Only that shows its label, and for which file it was. If this is another event, use another "
              "key";
        }
        return true;
      }
      const FiledRecord* filed = filed_as(each.outcome.stamp.id);
      // Its own record may have made way for a later one.
      if (filed != nullptr && !has_name && filed->name == names_[place]) filed = nullptr;
      if (filed != nullptr && !fits(filed->record, event)) continue;
      if (filed == nullptr && !has_name) {
        plain = &each;
        continue;
      }
      outcomes_[place] = filed != nullptr ? in_doubt_beside(*filed) : in_doubt_of_name(each.outcome.stamp.id);
      return true;
    }
    if (plain == nullptr) return false;
    if (!is_alone || !plain->record) {
      outcomes_[place] = in_doubt_among_twins(plain->outcome.stamp.id);
    } else if (!has_moment_of(*plain->record, event)) {
      outcomes_[place] = in_doubt_of_moment(plain->outcome.stamp.id);
    } else {
      give(plain->outcome, place, number_key(event.digest, 0));
    }
    return true;
  }

  /// Commands that race must agree on the numbers, in whatever order they list the files. Those that the
  /// device will refuse go last, and so leave no gap.
  void number(Twins& twins) {
    std::ranges::sort(twins.places, {}, [&](std::size_t place) {
      const ipc::Captured at = events_[place].at.value_or(now_);
      return std::pair(at.boot != now_.boot || at.counter > now_.counter, names_[place]);
    });
    std::size_t number = 0;
    for (const std::size_t place : twins.places) {
      while (twins.numbered.contains(number)) ++number;
      const bool by_name_alone = number > 0 && !signs_names_;
      orders_[{number, place}] = {place,
                                  by_name_alone ? name_key(place) : number_key(events_[place].digest, number),
                                  signs_names_ ? std::optional(name_key(place)) : std::nullopt};
      ++number;
    }
  }

  void stamp() {
    std::vector<ipc::Event> requests;
    for (const auto& [rank, order] : orders_) {
      ipc::Event& event = requests.emplace_back(events_[order.place]);
      event.at = event.at.value_or(now_);
      event.retry_key = order.key;
      event.second_key = order.name_key;
    }
    std::vector<Outcome> replies = ask(requests);
    auto reply = replies.begin();
    for (const auto& [rank, order] : orders_)
      outcomes_[order.place] = checked(std::move(*reply++), order.place);
  }

  /// Another command may have used the number since it was looked up.
  [[nodiscard]] Outcome checked(Outcome outcome, std::size_t place) const {
    if (outcome.fate != Fate::issued) return outcome;
    const Record record = decode_record(outcome.stamp.record);
    if (const auto name = name_key_of(record))
      return name == name_key(place) ? outcome : in_doubt_of_name(outcome.stamp.id);
    return !key_.recorded || has_moment_of(record, events_[place]) ? outcome
                                                                   : in_doubt_of_moment(outcome.stamp.id);
  }

  void give(const Outcome& found, std::size_t place, const RetryKey& key) {
    claimed_.insert(found.stamp.id);
    outcomes_[place] = found;
    // The daemon says why it is in doubt.
    if (found.fate == Fate::issued && !has_label_of(decode_record(found.stamp.record), events_[place]))
      orders_[{0, place}] = {place, key};
  }

  const FiledRecord* filed_as(const std::string& id) {
    if (!filed_) {
      filed_.emplace();
      if (key_.each_filed) {
        key_.each_filed([&](const FiledRecord& each) {
          if (unstamped_.contains(each.record.stamp().digest))
            filed_->try_emplace(to_string(each.record.id()), each);
        });
      }
    }
    const auto found = filed_->find(id);
    return found == filed_->end() ? nullptr : &found->second;
  }

  client::Client& device_;
  std::vector<ipc::Event> events_;
  const CommandKey& key_;
  Nanos left_;
  ipc::Captured now_;
  bool signs_names_;
  std::vector<std::string> names_;
  std::vector<Outcome> outcomes_;
  std::map<Digest, Twins> unstamped_;
  std::set<std::string> claimed_;  ///< Ids.
  /// By number and place: a try that is cut short then leaves no gap.
  std::map<std::pair<std::size_t, std::size_t>, Order> orders_;
  std::optional<std::map<std::string, FiledRecord>> filed_;  ///< By id.
};

}  // namespace

std::vector<Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                     const std::vector<std::string>& files, const CommandKey& key,
                                     Nanos timeout) {
  if (key.text.empty()) throw BadInput("--retry-key must not be empty");
  return KeyedBatch(device, std::move(events), files, key, timeout).run();
}

}  // namespace meshtime::cli
