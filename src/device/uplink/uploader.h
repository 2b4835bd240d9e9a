// Sends this device's own logs to a gateway until they are signed for, and to a second one until they may be
// erased.
#pragma once

#include <list>

#include "device/uplink/batch_source.h"
#include "device/uplink/log_progress.h"
#include "device/uplink/relay.h"

namespace meshtime::uplink {

/// It does nothing, and reads nothing, until a gateway has been heard.
class Uploader {
 public:
  static constexpr std::size_t kMaxLogs = 512;
  /// An entry waits one to two of these, for its receipts and for company.
  static constexpr Nanos kGather = 3 * kSecond;
  /// The least that a journal waits, and how long one gateway's word stands alone before a second is asked.
  static constexpr Nanos kNoHurry = 300 * kSecond;
  static constexpr std::size_t kMaxInFlight = 6;

  /// `send` takes a packet for a gateway, which may be this device.
  Uploader(Context& context, const Routes& routes, const Relay& relay, std::function<void(Packet)> send)
      : context_(context), routes_(routes), relay_(relay), send_(std::move(send)), source_(context, 0) {}

  /// A gateway has been heard. If none could take records until now, devices start at different times.
  void on_round();
  /// The row is being written to the disk.
  void on_written(const Row& row);
  /// The journal is about to hold something that the surface needs soon.
  void hurry_journal();
  void on_reply(ByteView body);
  /// Takes a collector's verified acknowledgement.
  void on_collected(const Acknowledgement& acknowledgement);
  void on_read(DiskResult& result) { source_.on_read(result); }
  void run();

  [[nodiscard]] Counter next_timer() const;
  [[nodiscard]] std::uint64_t backlog() const;
  [[nodiscard]] std::uint64_t delivered() const;

 private:
  struct Log {
    Seq end = 0;
    Seq ripening = 0;  ///< What `end` was at the last gathering,
    Seq ripe = 0;      ///< and at the one before. Only these are sent.
    Seq hopeless = 0;  ///< Nothing between what is delivered and this can be read.
    Seq released = 0;
    LogProgress progress;
    Bytes checkpoint;
    Counter checkpoint_at = Counter::never();  ///< When it goes by itself, unless a batch has taken it.
    Counter not_before;
    Counter second_opinion_at = Counter::never();
  };
  struct Job {
    LogId log;
    DeviceId gateway = 0;
    friend bool operator==(const Job&, const Job&) = default;
  };
  /// Which gateway can take records.
  enum class Outlet : std::uint8_t { none, nearest, further };

  enum class Stage : std::uint8_t { dormant, listing, running };

  /// Journals wait while stamps may need the air.
  void hold_journals();
  [[nodiscard]] Outlet find_outlet() const;
  void list_logs();
  void gather();
  [[nodiscard]] const Route* usable_route(std::size_t rank) const;
  [[nodiscard]] std::optional<Job> choose_job() const;
  void pump();
  bool pump_newest(const Job& job, const Log& log);
  void note_safe(const LogId& id, const Log& log, const std::vector<Acknowledgement>& verified);
  void on_batch(const Job& job, Seq first, std::optional<BatchSource::Batch> batch);
  void send(Packet::Kind kind, const Route& route, ByteView batch);
  void set_deadline();
  void restart_flow();
  void time_out();
  void note_progress(const LogId& id, Log& log);
  void release(const LogId& id, Log& log);

  Context& context_;
  const Routes& routes_;
  const Relay& relay_;
  std::function<void(Packet)> send_;
  BatchSource source_;
  Stage stage_ = Stage::dormant;
  std::map<LogId, Log> logs_;
  Counter gather_at_ = Counter::never();
  Counter review_at_ = Counter::never();  ///< When to look again for work that was in no hurry.
  Counter start_at_;
  Counter journals_at_;
  Counter journal_hurried_until_;
  Outlet outlet_ = Outlet::none;
  bool stirred_ = false;  ///< Something has happened since it last looked for work.

  // One log is sent at a time.
  std::optional<Job> job_;
  Seq confirmed_ = 0;
  Seq next_ = 0;
  std::list<std::pair<Seq, Counter>> in_flight_;  ///< The end of each batch, and when it left.
  /// When the first batch that timed out left. The next answer may be to that, and not to its repeat.
  Counter first_try_ = Counter::never();
  Nanos round_trip_ = 0;
  std::size_t window_ = 1;
  bool introduced_ = false;  ///< The gateway has been shown the log's acknowledgements.
  bool resent_ = false;      ///< Since `confirmed_` last moved.
  // Behind a long backlog, the newest entries go ahead, once each. The backlog's own batches fill any gap.
  std::optional<Seq> newest_from_;
  Seq newest_next_ = 0;
  std::list<Seq> newest_in_flight_;
  Counter newest_given_up_at_;
  bool doubly_signed_ = false;  ///< The last reply was.
  Counter deadline_ = Counter::never();
  unsigned timeouts_ = 0;  ///< In a row.
  unsigned attempt_ = 0;   ///< Picks the lane and the gateway. It stays while it works.
  Counter calm_at_;        ///< When `attempt_` may go back to the shortest way.
};

}  // namespace meshtime::uplink
