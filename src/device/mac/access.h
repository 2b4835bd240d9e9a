// When and where a frame may leave, and how long its answer takes. It is the sending half of the schedule,
// and hides from the rest whether the radio hops, sleeps or times its frames.
#pragma once

#include "device/mac/contention.h"
#include "device/mac/queue.h"
#include "device/mac/radio.h"
#include "device/mac/report.h"
#include "device/mac/schedule.h"

namespace meshtime {

/// After this many frames in a row with no answer, what is known of a neighbour is in doubt.
constexpr int kFailuresToDoubt = 6;

/// When a frame can go.
struct Chance {
  Uptime at = Uptime::never();
  std::uint8_t channel = 0;
  Waiting waits_for = Waiting::nothing;
};

/// How frames get to one receiver, or to all.
struct Way {
  /// The receiver must be found, and is then kept for a burst. Otherwise each frame is just queued.
  bool in_bursts = false;
  bool timed = false;     ///< Only such frames make trains, as one that is queued may leave at any time.
  bool holds_up = false;  ///< A frame that the radio has taken waits for the air, and those after it too.
  Nanos notice = 0;       ///< From handing a frame over until it can leave.
};

/// Of a piece or an answer.
template <class Addressed>
bool is_for_here(const Addressed& frame, const MacContext& context) {
  return frame.mine == context.mine &&
         std::optional<DeviceId>(frame.to).value_or(context.device) == context.device;
}

/// A null `station` stands for all.
class Access {
 public:
  Access(const MacContext& context, const NeighbourTable& table, const Queue& queue, const Schedule& schedule,
         const Sleep& sleep, std::uint64_t seed)
      : context_(context), table_(table), queue_(queue), schedule_(schedule), sleep_(sleep), random_(seed) {}

  [[nodiscard]] Way way_to(const Station* station, Uptime now) const;
  [[nodiscard]] bool can_find(const Station& station) const;
  /// The first frame of a burst, which takes `length` with its answer.
  [[nodiscard]] Chance next_call(const Outbound& message, const Station* station, Uptime from, Nanos length,
                                 Uptime now) const;
  /// Whether a burst can go on then.
  [[nodiscard]] bool is_free(Uptime at, Nanos length, std::uint8_t channel) const {
    return schedule_.is_free(at, length, channel);
  }
  /// When the message's rests let it go.
  [[nodiscard]] Uptime earliest(const Outbound& message) const;
  void charge(const Outbound& message, const Station* station, bool is_answered, Uptime at, Nanos length);
  /// Call once a round.
  void review_traffic();
  /// See `Air::is_in_traffic`.
  [[nodiscard]] bool is_in_traffic() const { return rounds_of_traffic_ > 0; }
  /// How many on free air would cast as much doubt as its failures do. In traffic, most calls fail.
  [[nodiscard]] int telling_failures(const Station& station) const;
  /// Whether the last turn has announced a message for all.
  void set_announced(bool announced) { announced_ = announced; }

  /// The neighbour's first cell that leaves both devices free of beacons for `length`. This device may try
  /// only one in each `window`, drawn by lot.
  [[nodiscard]] Chance next_cell(const Station& station, Uptime from, Nanos length, double window) const;
  /// The same for a receiver that always listens.
  [[nodiscard]] Chance next_moment(Uptime from, Nanos length, double window, bool minds_beacons) const;
  /// How much sooner than its cell a frame must leave.
  [[nodiscard]] Nanos guess_delay(const Station& station) const;

  /// When the answer to a frame that `arrives` is overdue. On a network, others are served meanwhile.
  struct Wait {
    Uptime frees_radio;
    Uptime overdue;
  };
  [[nodiscard]] Wait wait_for(const Outbound& message, const Station* station, Uptime arrives,
                              Uptime now) const;
  static void note_outcome(Station& station, std::uint8_t channel, bool answered);
  /// An answer came so much later than a radio's would, and has been read `read_late`.
  void note_answer(Station& station, Nanos late, Nanos read_late);
  /// A piece has been answered twice, so it was sent again too soon.
  void note_repeat(const Station& station);
  /// What a queued frame waits after a failure. Lots do that for the rest.
  Nanos back_off(const Outbound& message, const Station& station);
  Nanos draw_below(Nanos limit) { return random_.below(limit); }

  /// How an answer to that neighbour leaves.
  [[nodiscard]] Departure departure_of_answer(const Station& asker, Uptime now) const;
  /// How long this device can stay for a neighbour's frames.
  [[nodiscard]] Nanos free_to_stay(Uptime from) const;
  [[nodiscard]] Uptime next_beacon(Uptime from) const { return schedule_.next_beacon(from); }

  /// See `Air::hop_time`.
  [[nodiscard]] Nanos hop_time(std::size_t bytes, Nanos frames, Uptime now) const;
  /// Takes each piece and answer, whoever it is for.
  void overhear(const Frame& frame, Uptime came);
  /// Where the radio listens from now on. It is alert for those from which something is due.
  [[nodiscard]] std::vector<Appointment> plan(std::optional<Appointment> exchange, bool is_pressed,
                                              Uptime now) const;

 private:
  [[nodiscard]] Share share_of(const Outbound& message) const;
  [[nodiscard]] bool is_freight(const Outbound& message) const;
  /// The time between the neighbour's cells.
  [[nodiscard]] Nanos cell_gap(const Station& station, Uptime at) const;
  /// It calls in one of so many steps.
  [[nodiscard]] double window(const Outbound& message, const Station& station, Nanos step) const;
  /// How far into its cell the next call starts.
  [[nodiscard]] Nanos place_in_cell(const Station& station) const;
  [[nodiscard]] bool has_faded(const Station& station, std::uint8_t channel) const;
  /// The first moment from `from` on that lies in a step which this device has drawn.
  [[nodiscard]] Uptime next_drawn(Uptime from, Nanos step, double one_in) const;
  [[nodiscard]] Chance next_cell_for_all(Uptime from, Nanos length, bool has_body) const;
  /// On a fast radio a beacon loses little by waiting, and a stamp would lose much.
  [[nodiscard]] bool hurries(const Outbound& message) const;

  const MacContext& context_;
  const NeighbourTable& table_;
  const Queue& queue_;
  const Schedule& schedule_;
  const Sleep& sleep_;
  Random random_;
  Nanos patience_ = 0;  ///< What queues and networks have lately added to an exchange, twice over.
  Uptime overheard_until_;
  bool announced_ = false;
  int rounds_of_traffic_ = 0;

 public:
  Contention contention{context_, random_};
};

}  // namespace meshtime
