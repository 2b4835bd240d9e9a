// The lab as a client of each of its devices: it asks the time, orders stamps and logs what comes back.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "host/ipc/connection.h"
#include "lab/run/logbook.h"
#include "lab/run/mine_folder.h"
#include "lab/world/oscillator.h"
#include "lab/world/schedule.h"

namespace meshtime::lab::processes {

/// It keeps its own copy of each oscillator, to turn a reading into true time and back. No call blocks.
class Clients {
 public:
  struct Latest {
    Nanos at = -1;
    Answer answer;
  };
  using OnStamp = std::function<void(const ipc::Stamped&)>;

  /// All the arguments but `devices` must outlive it.
  Clients(const Scenario& scenario, const Board& board, const MineFolder& folder, Logbook& logbook,
          std::span<const DeviceNumber> devices);

  /// Takes an event that chose this device, which may be another host's.
  void apply(DeviceNumber device, const Happening& event);
  /// Connects to a device that says it is listening.
  void attach(const News& news);
  void on_restart(const News& news) { clients_.at(news.device).boot = news.boot; }
  /// Gives a device of this host's signed roster updates, now or when it next starts.
  void offer_roster(DeviceNumber device, Bytes updates);
  /// Takes a dead device's last replies, and gives up on the rest.
  void detach(DeviceNumber device);

  /// Asks the time. A device that cannot reply is logged at once as unsynchronized.
  void ask(DeviceNumber device, std::uint32_t round, bool frozen);
  /// Logs as unanswered a round in which the host was in no state to ask.
  void miss(DeviceNumber device, std::uint32_t round, Nanos at);
  /// Orders a stamp of the reading at `order.at`, which must have passed.
  void stamp(const StampOrder& order);
  /// Orders a stamp that is no part of the scenario's load, and so is not logged.
  void stamp(DeviceNumber device, const Digest& digest, OnStamp done);

  /// Readable when `take_replies` has work.
  [[nodiscard]] int fd() const { return poller_.get(); }
  void take_replies();
  /// Logs the questions that have gone unanswered too long.
  void expire();
  /// Logs everything that is still awaited as unanswered.
  void give_up();

  [[nodiscard]] std::size_t awaited() const { return awaited_; }
  [[nodiscard]] std::uint64_t stamps_issued() const { return stamps_issued_; }
  /// For each device of the mine, its answer in the latest round.
  [[nodiscard]] std::vector<Latest>& latest() { return latest_; }

 private:
  struct Question {
    std::uint32_t round = 0;
    Nanos at = 0;
  };
  struct Order {
    StampOrder order;
    OnStamp done;
  };
  struct Client {
    Oscillator oscillator;
    std::optional<ipc::Connection> connection;
    Nanos started = 0;
    BootId boot = 0;
    bool awaiting_room = false;
    bool overdue = false;  ///< A question has expired, and no reply has come since.
    std::map<std::uint64_t, Question> questions;
    std::map<std::uint64_t, Order> orders;
    std::vector<StampOrder> early;  ///< Ordered while its process was starting.
    Bytes offer;
  };
  struct Deadline {
    HostTime at;
    DeviceNumber device = 0;
    Nanos started = 0;
    std::uint64_t tag = 0;
  };

  std::uint64_t send(DeviceNumber device, ipc::RequestBody request);
  void watch(DeviceNumber device, int operation);
  void receive(DeviceNumber device);
  void on_reply(DeviceNumber device, const ipc::Reply& reply);
  void hang_up(DeviceNumber device);
  void log_answer(DeviceNumber device, Question question, const Answer& answer);
  void finish(const Order& order, const ipc::Stamped& stamped);

  const Scenario* scenario_;
  const Board* board_;
  const MineFolder* folder_;
  Logbook* logbook_;
  Descriptor poller_;
  std::map<DeviceNumber, Client> clients_;
  std::deque<Deadline> deadlines_;
  std::vector<Latest> latest_;
  std::size_t awaited_ = 0;
  std::uint64_t stamps_issued_ = 0;
};

}  // namespace meshtime::lab::processes
