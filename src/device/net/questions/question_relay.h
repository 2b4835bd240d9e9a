// Every device's part in a gateway's question: it passes the question down its branches, answers if it is
// asked, and carries the answers back the way that the question came.
#pragma once

#include <list>

#include "device/net/questions/question.h"
#include "device/net/routes.h"

namespace meshtime::net {

/// Nothing is sent twice, as only the asker can tell what is missing and choose another way. No answer
/// travels but behind a signed question, so the ration on questions covers both.
class QuestionRelay {
 public:
  /// How far ahead of its ration a gateway may ask. Devices allow half as much again.
  static constexpr Nanos kCredit = 60 * kSecond;
  static constexpr Nanos kOpenFor = 20 * kSecond;
  static constexpr std::size_t kMaxOpenOfOne = 24;
  static constexpr std::size_t kMaxHeldBytes = Errand::kMaxAsked * usual_answer_bytes(false);

  /// Gets `sized` answers, about a datagram of them at a time.
  using Taker = std::function<void(ByteView)>;

  QuestionRelay(Context& context, const Routes& routes, std::function<Checkup(bool in_detail)> own)
      : context_(context), routes_(routes), own_(std::move(own)) {}

  /// Asks this gateway's own question, unless it is beyond the ration.
  bool ask(const Question& question, std::span<const Stop> tree, Taker take);
  void forget(DeviceId gateway) { accounts_.erase(gateway); }
  /// These two take untrusted bytes, less the first.
  void on_question(DeviceId from, ByteView body);
  void on_answers(DeviceId from, ByteView body);
  void on_delivery(const Delivery& delivery);
  void run();
  [[nodiscard]] Deadline next_timer() const { return retry_at_; }

 private:
  struct Branch {
    DeviceId device = 0;
    Bytes unsent;
    std::size_t may_bring = 0;  ///< Bytes of answers.
  };
  struct Open {
    Question question;
    DeviceId from = 0;
    Taker take;  ///< Only at the root.
    Uptime until;
    std::vector<Branch> branches;
    Deadline answer_at;  ///< This device's own.
    Bytes answers;
    std::uint64_t token = 0;  ///< Of the answers that the radio has. The next gather meanwhile.
  };
  struct Account {
    Uptime paid_at;
    std::uint64_t closed = 0;  ///< The highest number that is no longer open.
    std::list<Open> open;

    void close_oldest();
  };

  [[nodiscard]] bool is_new(const Question& question) const;
  /// False if its first device is out of reach, or has one already.
  bool add_branch(Open& open, std::span<const Stop> branch) const;
  bool begin(Open open, std::span<const Stop> tree, Nanos credit);
  void answer(Open& open);
  /// False if the radio has no room for some of it.
  bool send(Open& open);

  Context& context_;
  const Routes& routes_;
  std::function<Checkup(bool)> own_;
  std::map<DeviceId, Account> accounts_;                ///< Of the gateways that have lately asked.
  std::uint64_t last_token_ = std::uint64_t{1} << 62U;  ///< Apart from the forwarder's.
  Deadline retry_at_;
};

}  // namespace meshtime::net
