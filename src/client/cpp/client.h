// One device as its local clients see it. The C library and the `meshtime` command are both built on this.
#pragma once

#include <filesystem>

#include "client/cpp/deadline.h"
#include "client/cpp/order.h"
#include "client/cpp/ratchet.h"
#include "client/cpp/stamping.h"
#include "client/cpp/timestamps.h"
#include "client/cpp/turnstile.h"
#include "host/ipc/page.h"

namespace meshtime::client {

/// How long a daemon has to answer a question that needs neither its disk nor its radio.
inline constexpr Nanos kPatience = kSecond;

/// $MESHTIME_DEVICE, or else the installed daemon's folder.
std::filesystem::path default_folder();

/// Safe to share between threads. It outlives restarts of the daemon, and may be made before the first start.
/// Any call throws BadInput if it needs the socket and the folder is missing or closed to this user.
class Client {
 public:
  explicit Client(const std::filesystem::path& folder);

  /// The answer for an instant during the call. Its time is no less than that of any call to this client that
  /// had returned before. A daemon that cannot be reached gives `unsynchronized`.
  Answer now() {
    Answer answer;
    now_into(&answer);
    return answer;
  }
  /// The same, built in storage that fits an `Answer`. Copying one costs a fifth of the whole call.
  void now_into(void* storage);

  /// The first answer that meets the demand, or the last one before the timeout.
  Answer wait(Tightness demand, Nanos timeout);

  /// These throw `ipc::Unreachable`, or std::runtime_error if the daemon refuses.
  ipc::Captured capture(Nanos timeout = kPatience);
  /// The answer for each past reading, in order.
  std::vector<Answer> answers_at(std::span<const ipc::Captured> readings, Nanos timeout);
  /// Bounds that hold wherever in the span the instant was. Its `time` is that of the middle.
  Answer answer_over(const Span& span, Nanos timeout);
  /// See `Timestamps::place`.
  Span span_of(clockid_t clock, Nanos timestamp, Nanos error);
  /// See `Timestamps::base_of`. The present start is known too, if it has a page.
  CounterBase base_of(BootId boot);
  /// See `deadline_for`.
  Deadline deadline(MeshTime target, const Dial& dial);
  ipc::Report report();
  /// See `ipc::Assure`.
  void assure(Counter until);
  /// See `ipc::KeepTrails`.
  void keep_trails(const ipc::Captured& at);
  Outcome get(const std::string& id, Nanos timeout);
  /// True once a gateway has said that its archive has this device's stamp; false at the timeout. It waits
  /// through restarts. Throws std::runtime_error if the device issued no such stamp.
  bool wait_delivered(const std::string& id, Nanos timeout);
  /// See `stamp_all`. Events with no capture get one now, or when they are sent again to a later start. At
  /// most `kMaxEvents`.
  std::vector<Outcome> stamp(std::vector<ipc::Event> events, Nanos timeout);

 private:
  Answer ask_now();
  template <class Expected>
  Expected ask(ipc::RequestBody request, Nanos timeout);

  Ratchet ratchet_;
  ipc::PageReader page_;
  Connections connections_;
  Timestamps timestamps_;
  /// Each call that stamps has a connection, and a daemon serves only so many.
  Turnstile stamping_{128};
  Turnstile raising_{
      64};  ///< Alarms wait only for each other, and leave the daemon room for other programs'.
};

}  // namespace meshtime::client
