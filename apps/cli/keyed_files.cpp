#include "keyed_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "common/base/error.h"
#include "device/log/retry_keys.h"

namespace meshtime::cli {
namespace {

using client::Fate;
using client::Outcome;
using Places = std::vector<std::size_t>;

bool is_found(const Outcome& outcome) {
  return outcome.fate == Fate::issued || outcome.fate == Fate::archived;
}

bool has_label_of(const Record& record, const ipc::Event& event) {
  return event.label.empty() || record.stamp().label == event.label;
}

bool has_moment_of(const Answer& answer, const ipc::Event& event) {
  return !event.at || (event.at->boot == answer.boot && event.at->counter == answer.counter);
}

bool has_another_moment(const Outcome& found, const ipc::Event& event) {
  return found.fate == Fate::issued && !has_moment_of(found.stamp.answer, event);
}

/// Whether nothing that was given for the event tells it from the record's.
bool fits(const Record& record, const ipc::Event& event) {
  Answer answer = record.stamp().answer;
  answer.boot = record.entry.log.boot;
  return has_label_of(record, event) && has_moment_of(answer, event);
}

Outcome in_doubt(std::string why) { return {.fate = Fate::unknown, .stamp = {.error = std::move(why)}}; }

Outcome in_doubt_beside(const FiledRecord& filed) {
  return in_doubt(
      fmt::format("this key has stamped this content as {}, under the name '{}', and nothing shows whether "
                  "this is the same "
                  "event. If it is, its record is {}. If not, use another key",
                  to_string(filed.record.id()), filed.name, filed.path.string()));
}

Outcome in_doubt_of_moment(const std::string& id) {
  return in_doubt(
      fmt::format("this key has stamped this content as {}, at another moment. If that is the same event, "
                  "run this again without --at. If not, use another key",
                  id));
}

Outcome in_doubt_among_twins(const std::string& id) {
  return in_doubt(
      fmt::format("this key has stamped this content as {}, and nothing shows for which file. If they were "
                  "renamed, give them "
                  "their first names. Else put its record in the folder as that file's, with `meshtime get` "
                  "or `export`, and "
                  "run this again; or use another key if it was none of these",
                  id));
}

class KeyedBatch {
 public:
  KeyedBatch(client::Client& device, std::vector<ipc::Event> events, const std::vector<std::string>& files,
             const CommandKey& key, Nanos timeout)
      : device_(device),
        events_(std::move(events)),
        key_(key),
        left_(timeout),
        now_(device.capture(timeout)) {
    for (const std::string& file : files) names_.push_back(std::filesystem::path(file).filename());
    for (const ipc::Event& event : events_) ++of_content_[event.digest];
  }

  std::vector<Outcome> run() && {
    Places all(events_.size());
    std::iota(all.begin(), all.end(), 0);
    std::map<Digest, Places> unstamped;
    const Places unnamed = look_up_names(all);
    look_up(unnamed, Form::plain);
    for (const std::size_t place : unnamed) {
      if (outcomes_[place].fate != Fate::unknown) unstamped[events_[place].digest].push_back(place);
    }
    for (const auto& [digest, twins] : unstamped) settle(twins);
    stamp();
    return std::move(outcomes_);
  }

 private:
  enum class Form : std::uint8_t { plain, named };

  [[nodiscard]] RetryKey named_key(const std::string& name, const Digest& digest) const {
    return client::retry_key(key_.text + '\0' + name, digest);
  }

  [[nodiscard]] RetryKey key_of(std::size_t place, Form form) const {
    const Digest& digest = events_[place].digest;
    return form == Form::named ? named_key(names_[place], digest) : client::retry_key(key_.text, digest);
  }

  template <class Request>
  void ask(const Places& places, const Request& request_for) {
    if (places.empty()) return;
    std::vector<ipc::Event> requests(places.size());
    std::ranges::transform(places, requests.begin(), request_for);
    const HostTime began = host_now();
    std::vector<Outcome> replies = device_.stamp(std::move(requests), left_);
    left_ = std::max<Nanos>(left_ - (host_now() - began), 0);
    for (std::size_t i = 0; i < places.size(); ++i) outcomes_[places[i]] = std::move(replies[i]);
  }

  void look_up(const Places& places, Form form) {
    ask(places, [&](std::size_t place) {
      return ipc::Event{events_[place].digest, ipc::Captured{.boot = ipc::kNoBoot}, key_of(place, form)};
    });
  }

  void stamp() {
    // A plain key goes after its twins, so that a try which is cut short does not leave it alone.
    Places places;
    for (const auto& [place, form] : to_stamp_) places.push_back(place);
    std::stable_partition(places.begin(), places.end(), [&](std::size_t place) {
      return to_stamp_.at(place) == Form::named || of_content_.at(events_[place].digest) == 1;
    });
    ask(places, [&](std::size_t place) {
      ipc::Event event = events_[place];
      event.at = event.at.value_or(now_);
      event.retry_key = key_of(place, to_stamp_.at(place));
      return event;
    });
    // Another command may have used the key since it was looked up.
    for (const auto& [place, form] : to_stamp_) {
      if (key_.recorded && form == Form::plain && has_another_moment(outcomes_[place], events_[place]))
        outcomes_[place] = in_doubt_of_moment(outcomes_[place].stamp.id);
    }
  }

  /// Returns those that are known to have no stamp under their names.
  Places look_up_names(const Places& places) {
    look_up(places, Form::named);
    Places unused;
    for (const std::size_t place : places) {
      const Outcome& found = outcomes_[place];
      if (found.fate == Fate::refused) unused.push_back(place);
      // The daemon says why it is in doubt.
      if (found.fate == Fate::issued && !has_label_of(decode_record(found.stamp.record), events_[place]))
        to_stamp_[place] = Form::named;
    }
    return unused;
  }

  /// For files of one content that have no stamps under their names, and whose plain key has been looked up.
  void settle(Places twins) {
    // Another command may have used the key between two of the look-ups.
    const auto found =
        std::ranges::find_if(twins, [&](std::size_t each) { return is_found(outcomes_[each]); });
    if (found == twins.end()) {
      // Commands that race must agree on this, in whatever order they list the files.
      const std::size_t first = std::ranges::min(twins, {}, [&](std::size_t each) { return names_[each]; });
      for (const std::size_t place : twins) to_stamp_[place] = place == first ? Form::plain : Form::named;
      return;
    }
    const Outcome plain = outcomes_[*found];
    if (!key_.recorded) return give(plain, twins.front());
    const std::optional<std::size_t> owner = recorded_owner(twins, plain.stamp.id);
    if (owner) {
      give(plain, *owner);
      std::erase(twins, *owner);
      if (twins.empty()) return;
    }
    const Digest& digest = events_[twins.front()].digest;
    std::vector<const FiledRecord*> others = filed_under_key(digest);
    const auto is_plain = [&](const FiledRecord* each) {
      return to_string(each->record.id()) == plain.stamp.id;
    };
    if (owner) std::erase_if(others, is_plain);
    if (!owner && std::ranges::none_of(others, is_plain)) return settle_unclaimed(twins, plain, others);
    for (const std::size_t place : twins) {
      if (const FiledRecord* rival = first_fit(others, place)) {
        outcomes_[place] = in_doubt_beside(*rival);
      } else {
        to_stamp_[place] = Form::named;
      }
    }
  }

  /// The folder does not say whose the plain key's stamp is, as after a try that got no reply.
  void settle_unclaimed(const Places& twins, const Outcome& plain,
                        const std::vector<const FiledRecord*>& others) {
    const std::size_t first = twins.front();
    const ipc::Event& event = events_[first];
    const bool has_no_rival = twins.size() == 1 && first_fit(others, first) == nullptr;
    if (has_no_rival && has_another_moment(plain, event)) {
      outcomes_[first] = in_doubt_of_moment(plain.stamp.id);
      return;
    }
    // A freed record shows no label.
    if (has_no_rival && (plain.fate == Fate::issued || event.label.empty())) return give(plain, first);
    for (const std::size_t place : twins) {
      const FiledRecord* rival = first_fit(others, place);
      outcomes_[place] = rival != nullptr ? in_doubt_beside(*rival) : in_doubt_among_twins(plain.stamp.id);
    }
  }

  void give(const Outcome& plain, std::size_t place) {
    outcomes_[place] = plain;
    if (plain.fate == Fate::issued && !has_label_of(decode_record(plain.stamp.record), events_[place]))
      to_stamp_[place] = Form::plain;  // The daemon says why it is in doubt.
  }

  /// Version 0.3 wrote one record for every twin, so one that it fits comes first.
  [[nodiscard]] std::optional<std::size_t> recorded_owner(const Places& twins, const std::string& id) const {
    std::optional<std::size_t> owner;
    for (const std::size_t place : twins) {
      const std::optional<Record> record = key_.recorded(place);
      if (!record || to_string(record->id()) != id) continue;
      if (fits(*record, events_[place])) return place;
      owner = owner.value_or(place);
    }
    return owner;
  }

  [[nodiscard]] const FiledRecord* first_fit(const std::vector<const FiledRecord*>& filed,
                                             std::size_t place) const {
    const auto found = std::ranges::find_if(
        filed, [&](const FiledRecord* each) { return fits(each->record, events_[place]); });
    return found == filed.end() ? nullptr : *found;
  }

  /// The folder's records of this content and key, but for those of the batch's own files.
  std::vector<const FiledRecord*> filed_under_key(const Digest& digest) {
    if (!filed_) {
      const std::set<std::string> own(names_.begin(), names_.end());
      filed_.emplace();
      key_.each_filed([&](FiledRecord each) {
        const Digest content = each.record.stamp().digest;
        if (of_content_.contains(content) && !own.contains(each.name) && is_under_key(each))
          filed_->emplace(content, std::move(each));
      });
    }
    std::vector<const FiledRecord*> found;
    for (auto [each, end] = filed_->equal_range(digest); each != end; ++each) found.push_back(&each->second);
    return found;
  }

  [[nodiscard]] bool is_under_key(const FiledRecord& filed) const {
    const Digest& digest = filed.record.stamp().digest;
    const Bytes id = encode_retry(filed.record.id());
    return std::ranges::any_of(retry_rows(filed.record.entry), [&](const Row& row) {
      return row.value == id && (row.key == retry_row_key(client::retry_key(key_.text, digest)) ||
                                 row.key == retry_row_key(named_key(filed.name, digest)));
    });
  }

  client::Client& device_;
  std::vector<ipc::Event> events_;
  const CommandKey& key_;
  Nanos left_;
  ipc::Captured now_;
  std::vector<std::string> names_;
  std::map<Digest, int> of_content_;
  std::vector<Outcome> outcomes_ = std::vector<Outcome>(events_.size());
  std::map<std::size_t, Form> to_stamp_;
  std::optional<std::multimap<Digest, FiledRecord>> filed_;
};

}  // namespace

std::vector<Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                     const std::vector<std::string>& files, const CommandKey& key,
                                     Nanos timeout) {
  if (key.text.empty()) throw BadInput("--retry-key must not be empty");
  return KeyedBatch(device, std::move(events), files, key, timeout).run();
}

}  // namespace meshtime::cli
