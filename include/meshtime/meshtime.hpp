// The meshtime client library for C++17. meshtime.h states the contracts.
#pragma once

#include <meshtime/meshtime.h>

#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace meshtime {  // NOLINT(modernize-concat-nested-namespaces): that needs C++20.
inline namespace v1 {

enum class Status {
  unsynchronized = MESHTIME_UNSYNCHRONIZED,
  holdover = MESHTIME_HOLDOVER,
  synchronized = MESHTIME_SYNCHRONIZED
};

using Interval = meshtime_interval;
using Moment = meshtime_moment;
using Span = meshtime_span;
using Digest = std::array<std::uint8_t, MESHTIME_DIGEST_SIZE>;

/// Of an era or a group. Times can be compared only under one name.
struct Name : meshtime_name {
  friend bool operator==(const Name& a, const Name& b) { return a.high == b.high && a.low == b.low; }
  friend bool operator!=(const Name& a, const Name& b) { return !(a == b); }
};

struct GroupInterval : Interval {
  std::uint64_t group = 0;  ///< The first half of `name`.
  Name name{};
};

class Error : public std::runtime_error {
 public:
  Error(meshtime_result result, const char* message) : std::runtime_error(message), result_(result) {}
  [[nodiscard]] meshtime_result result() const { return result_; }

 private:
  meshtime_result result_;
};

/// What a device said about one instant. Whatever it could not justify is absent.
class Answer {
 public:
  Answer() = default;
  explicit Answer(const meshtime_answer& raw) : raw_(raw) {}

  [[nodiscard]] Status status() const { return static_cast<Status>(meshtime_status_of(&raw_)); }
  [[nodiscard]] std::string_view reason() const { return meshtime_reason(&raw_); }
  [[nodiscard]] bool anchored() const { return meshtime_anchored(&raw_); }
  [[nodiscard]] std::uint32_t era() const { return meshtime_era(&raw_); }
  [[nodiscard]] Name era_name() const { return {meshtime_era_name(&raw_)}; }
  [[nodiscard]] Moment moment() const { return meshtime_moment_of(&raw_); }

  [[nodiscard]] std::optional<std::int64_t> time_ns() const {
    std::int64_t time = 0;
    return meshtime_time(&raw_, &time) != MESHTIME_UNSYNCHRONIZED ? std::optional(time) : std::nullopt;
  }
  [[nodiscard]] std::optional<Interval> interval() const {
    Interval mine{};
    return meshtime_mine_interval(&raw_, &mine) != MESHTIME_UNSYNCHRONIZED ? std::optional(mine)
                                                                           : std::nullopt;
  }
  [[nodiscard]] std::optional<GroupInterval> group_interval() const {
    GroupInterval found{{}, 0, {meshtime_group_name(&raw_)}};
    return meshtime_group_interval(&raw_, &found, &found.group) ? std::optional(found) : std::nullopt;
  }
  [[nodiscard]] std::optional<Interval> true_interval() const {
    Interval bounds{};
    return meshtime_true_interval(&raw_, &bounds) ? std::optional(bounds) : std::nullopt;
  }
  /// In POSIX nanoseconds.
  [[nodiscard]] std::optional<Interval> utc_interval() const {
    Interval bounds{};
    return meshtime_utc_interval(&raw_, &bounds) ? std::optional(bounds) : std::nullopt;
  }

  [[nodiscard]] bool surely_before(const Answer& other) const {
    return meshtime_surely_before(&raw_, &other.raw_);
  }
  [[nodiscard]] bool surely_after(const Answer& other) const {
    return meshtime_surely_after(&raw_, &other.raw_);
  }
  [[nodiscard]] bool surely_before(std::int64_t time) const {
    return meshtime_surely_before_time(&raw_, time);
  }
  [[nodiscard]] bool surely_after(std::int64_t time) const { return meshtime_surely_after_time(&raw_, time); }

 private:
  meshtime_answer raw_{};
};

struct Wakeup {
  std::int64_t target_ns = 0;
  Interval late{};          ///< Proven bounds on how long after the target `answer` was read.
  std::int64_t missed = 0;  ///< Ticks that were skipped before this one.
  Answer answer;
};

struct Deadline {
  Moment at{};
  std::optional<std::int64_t> raw_ns;  ///< `at` on CLOCK_MONOTONIC_RAW, if the oscillator is the host's.
  Interval late{};  ///< Proven bounds on how long after the time the counter will read `at`.
  Answer answer;
};

/// Ticks fall at `phase` plus each whole number of periods.
struct Ticker : meshtime_ticker {
  explicit Ticker(std::chrono::nanoseconds period, std::chrono::nanoseconds phase = {})
      : meshtime_ticker{period.count(), phase.count(), 0} {}
};

struct Event {
  Digest digest{};
  std::optional<Moment> at = std::nullopt;  ///< Absent means now.
  std::optional<std::string> retry_key = std::nullopt;
  std::optional<std::string> label =
      std::nullopt;  ///< One line of UTF-8, of at most MESHTIME_MAX_LABEL bytes.
  /// The event itself, of at most MESHTIME_MAX_DATA bytes, for the stamp to carry. `digest` may be left out.
  std::optional<std::string> data = std::nullopt;
  bool urgent = false;  ///< An alarm, which goes first.
};

struct Stamp {
  std::string id;
  Answer answer;
  int copies = 0;
  std::vector<std::uint8_t> record;
  std::vector<std::uint8_t> receipts;  ///< To save beside the record, as RECORD.receipts.
  std::optional<std::string> data = std::nullopt;
  bool urgent = false;        ///< As it was signed, which for a retry is as it was first asked.
  bool may_be_retry = false;  ///< Then its event came no later than `answer`, and perhaps long before.
};

/// The stamp of one event in a batch, or why there is none.
class Outcome {
 public:
  explicit Outcome(const meshtime_stamp& raw) {
    if (raw.result != MESHTIME_OK) {
      error_.emplace(raw.result, raw.error);
    } else {
      std::size_t size = 0;
      const std::uint8_t* receipts = meshtime_receipts(&raw, &size);
      stamp_ = {raw.id,
                Answer(raw.answer),
                raw.copies,
                {raw.record, raw.record + raw.record_size},
                {receipts, receipts + size}};
      if (const std::uint8_t* data = meshtime_data(&raw, &size)) stamp_.data.emplace(data, data + size);
      stamp_.urgent = meshtime_is_urgent(&raw);
      stamp_.may_be_retry = meshtime_may_be_retry(&raw);
    }
  }

  [[nodiscard]] const std::optional<Error>& error() const { return error_; }
  /// Throws the error, if there is one.
  [[nodiscard]] const Stamp& stamp() const {
    if (error_) throw Error(*error_);
    return stamp_;
  }

 private:
  Stamp stamp_;
  std::optional<Error> error_;
};

inline Digest sha256(std::string_view bytes) {
  Digest digest{};
  meshtime_sha256(bytes.data(), bytes.size(), digest.data());
  return digest;
}

inline std::string format_utc(std::int64_t time_ns) {
  std::array<char, MESHTIME_UTC_SIZE> text{};
  return meshtime_format_utc(time_ns, text.data());
}

inline std::int64_t to_posix(std::int64_t time_ns) { return meshtime_to_posix(time_ns); }
inline std::int64_t from_posix(std::int64_t posix_ns) { return meshtime_from_posix(posix_ns); }

/// Safe to share between threads. Failures throw `Error`.
class Client {
 public:
  using Duration = std::chrono::nanoseconds;
  static constexpr Duration kTimeout = std::chrono::seconds(30);

  explicit Client(const char* folder = nullptr) : raw_(meshtime_open(folder), meshtime_close) {
    if (!raw_) throw Error(MESHTIME_BAD_INPUT, meshtime_error());
  }
  explicit Client(const std::string& folder) : Client(text(folder)) {}

  [[nodiscard]] Answer now() const noexcept { return Answer(meshtime_now(raw_.get())); }

  /// The first answer that is tight enough, or nothing at the timeout.
  [[nodiscard]] std::optional<Answer> wait(Duration within, Duration timeout, bool group = false) const {
    meshtime_answer last{};
    if (!meshtime_wait(raw_.get(), within.count(), group, timeout.count(), &last)) return std::nullopt;
    return Answer(last);
  }

  [[nodiscard]] Moment capture() const {
    Moment moment{};
    check(meshtime_capture(raw_.get(), &moment));
    return moment;
  }

  /// See `meshtime_keep_trails`.
  void keep_trails(Moment at) const { check(meshtime_keep_trails(raw_.get(), at)); }

  /// The answer for each captured moment, in order.
  [[nodiscard]] std::vector<Answer> answers_at(const std::vector<Moment>& moments,
                                               Duration timeout = kTimeout) const {
    std::vector<meshtime_answer> raw(moments.size());
    check(meshtime_answers_at(raw_.get(), moments.data(), moments.size(), timeout.count(), raw.data()));
    return std::vector<Answer>(raw.begin(), raw.end());
  }

  /// For a timestamp of one of the host's clocks, such as CLOCK_MONOTONIC_RAW.
  [[nodiscard]] Span span_of(int clock, std::int64_t timestamp_ns, Duration error) const {
    Span span{};
    check(meshtime_span_of(raw_.get(), clock, timestamp_ns, error.count(), &span));
    return span;
  }

  [[nodiscard]] Answer answer_over(const Span& span, Duration timeout = kTimeout) const {
    meshtime_answer raw{};
    check(meshtime_answer_over(raw_.get(), &span, timeout.count(), &raw));
    return Answer(raw);
  }

  /// The counter's reading at a mesh time, or at one of `group`'s.
  [[nodiscard]] Deadline counter_at(std::int64_t time_ns, std::optional<Name> group = std::nullopt) const {
    meshtime_deadline raw{};
    check(meshtime_counter_at(raw_.get(), time_ns, group ? &*group : nullptr, &raw));
    return {raw.at, raw.raw_ns != INT64_MAX ? std::optional(raw.raw_ns) : std::nullopt, raw.late,
            Answer(raw.answer)};
  }

  /// By mesh time, or by that of `group`.
  [[nodiscard]] Wakeup sleep_until(std::int64_t time_ns, std::optional<std::uint64_t> group = std::nullopt,
                                   Duration timeout = Duration::max()) const {
    meshtime_wakeup woke{};
    check(meshtime_sleep_until(raw_.get(), time_ns, group ? &*group : nullptr, timeout.count(), &woke));
    return wakeup_of(woke);
  }

  [[nodiscard]] Wakeup tick(Ticker& ticker, std::optional<std::uint64_t> group = std::nullopt,
                            Duration timeout = Duration::max()) const {
    meshtime_wakeup woke{};
    check(meshtime_tick(raw_.get(), &ticker, group ? &*group : nullptr, timeout.count(), &woke));
    return wakeup_of(woke);
  }

  /// The same two, given the group's whole name.
  [[nodiscard]] Wakeup sleep_until_in(const Name& group, std::int64_t time_ns,
                                      Duration timeout = Duration::max()) const {
    meshtime_wakeup woke{};
    check(meshtime_sleep_until_in(raw_.get(), time_ns, &group, timeout.count(), &woke));
    return wakeup_of(woke);
  }

  [[nodiscard]] Wakeup tick_in(const Name& group, Ticker& ticker, Duration timeout = Duration::max()) const {
    meshtime_wakeup woke{};
    check(meshtime_tick_in(raw_.get(), &ticker, &group, timeout.count(), &woke));
    return wakeup_of(woke);
  }

  [[nodiscard]] Stamp stamp(const Event& event, Duration timeout = kTimeout) const {
    return stamp_all({event}, timeout).front().stamp();
  }

  /// One outcome for each event, in order.
  [[nodiscard]] std::vector<Outcome> stamp_all(const std::vector<Event>& events,
                                               Duration timeout = kTimeout) const {
    std::vector<meshtime_event> raw(events.size());
    std::vector<meshtime_details> details(events.size());
    for (std::size_t i = 0; i < events.size(); ++i) {
      std::copy(events[i].digest.begin(), events[i].digest.end(), std::begin(raw[i].digest));
      raw[i].at = events[i].at ? &*events[i].at : nullptr;
      raw[i].retry_key = events[i].retry_key ? text(*events[i].retry_key) : nullptr;
      const std::optional<std::string>& data = events[i].data;
      details[i] = {events[i].label ? text(*events[i].label) : nullptr, data ? data->data() : nullptr,
                    data ? data->size() : 0, events[i].urgent};
    }
    Filled filled(events.size());
    [[maybe_unused]] const meshtime_result first_failure = meshtime_stamp_detailed(
        raw_.get(), raw.data(), details.data(), raw.size(), timeout.count(), filled.stamps.data());
    return std::vector<Outcome>(filled.stamps.begin(), filled.stamps.end());
  }

  [[nodiscard]] Stamp get(const std::string& id, Duration timeout = kTimeout) const {
    Filled filled(1);
    [[maybe_unused]] const meshtime_result result =
        meshtime_get(raw_.get(), text(id), timeout.count(), filled.stamps.data());
    return Outcome(filled.stamps.front()).stamp();
  }

  /// True once a gateway has said that its archive has this device's stamp; false at the timeout.
  [[nodiscard]] bool wait_delivered(const std::string& id, Duration timeout = kTimeout) const {
    const meshtime_result result = meshtime_wait_delivered(raw_.get(), text(id), timeout.count());
    if (result != MESHTIME_TIMED_OUT) check(result);
    return result == MESHTIME_OK;
  }

 private:
  friend class SampleClock;

  /// Refuses text that C would silently cut short.
  static const char* text(const std::string& given) {
    if (given.find('\0') != std::string::npos)
      throw Error(MESHTIME_BAD_INPUT, "text for meshtime cannot hold a zero byte");
    return given.c_str();
  }
  static void check(meshtime_result result) {
    if (result != MESHTIME_OK) throw Error(result, meshtime_error());
  }
  static Wakeup wakeup_of(const meshtime_wakeup& raw) {
    return {raw.target_ns, raw.late, raw.missed, Answer(raw.answer)};
  }

  struct Filled {
    explicit Filled(std::size_t count) : stamps(count) {}
    Filled(const Filled&) = delete;
    Filled& operator=(const Filled&) = delete;
    ~Filled() { meshtime_release(stamps.data(), stamps.size()); }
    std::vector<meshtime_stamp> stamps;
  };

  std::unique_ptr<meshtime_client, void (*)(meshtime_client*)> raw_;
};

/// A digitizer's clock, whose true rate is within `ppm` of `rate_hz`. The client must outlive it.
class SampleClock {
 public:
  SampleClock(const Client& device, double rate_hz, double ppm)
      : raw_(meshtime_sample_clock_open(device.raw_.get(), rate_hz, ppm), meshtime_sample_clock_close) {
    if (!raw_) throw Error(MESHTIME_BAD_INPUT, meshtime_error());
  }
  SampleClock(const Client&& device, double rate_hz, double ppm) = delete;

  void tie(std::int64_t sample, const Span& taken, Client::Duration timeout = Client::kTimeout) {
    Client::check(meshtime_tie(raw_.get(), sample, &taken, timeout.count()));
  }

  [[nodiscard]] Answer answer(std::int64_t sample) const {
    meshtime_answer raw{};
    Client::check(meshtime_sample_answer(raw_.get(), sample, &raw));
    return Answer(raw);
  }

  [[nodiscard]] Span span(std::int64_t sample) const {
    Span found{};
    Client::check(meshtime_sample_span(raw_.get(), sample, &found));
    return found;
  }

 private:
  std::unique_ptr<meshtime_sample_clock, void (*)(meshtime_sample_clock*)> raw_;
};

}  // namespace v1
}  // namespace meshtime
