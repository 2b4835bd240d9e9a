// Stands in for the daemon of a gateway of a large mine that is in trouble. It makes a roster and a socket in
// the folder that it is given, and answers for every device that is not gone.
//   troubled-gateway FOLDER                  4,100 devices in a line, with no coordinates
//   troubled-gateway FOLDER DEVICES [bare]   a mine of levels; `bare` leaves out its coordinates
// Each line of FOLDER/alarms is an alarm: a device, a label and data, with tabs between.
#include <poll.h>
#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "device/roster/test_mine.h"
#include "host/ipc/channel.h"
#include "host/ipc/protocol.h"
#include "host/os/folder.h"
#include "host/provision/folder.h"
#include "troubled_mines.h"

namespace meshtime {
namespace {

class Gateway {
 public:
  Gateway(std::filesystem::path folder, TroubledMine mine)
      : folder_(std::move(folder)), mine_(std::move(mine)) {}

  [[noreturn]] void serve() {
    save_roster(folder_ / kRosterFile, *mine_.roster);
    const Descriptor listener = bind_local(folder_ / ipc::kSocketFile, SOCK_STREAM, 0600);
    listen(listener.get(), 16);
    for (pollfd waiting{.fd = listener.get(), .events = POLLIN};;) {
      poll(&waiting, 1, -1);
      std::thread([this, client = accept(listener.get(), nullptr, nullptr)] {
        talk(ipc::Channel{Descriptor(client)});
      }).detach();
    }
  }

 private:
  void talk(ipc::Channel client) {
    for (pollfd waiting{.fd = client.fd(), .events = POLLIN}; poll(&waiting, 1, -1) > 0 && client.fill();
         waiting.events = POLLIN) {
      while (const auto message = client.next()) {
        const ipc::Request request = ipc::decode_request(*message);
        client.queue(encode(ipc::Reply{request.tag, answer(request.body)}));
      }
      for (waiting.events = POLLOUT; client.flush() && client.unsent() > 0;) poll(&waiting, 1, -1);
    }
  }

  ipc::ReplyBody answer(const ipc::RequestBody& request) {
    if (std::holds_alternative<ipc::AskReport>(request)) return ipc::Report{};
    if (std::holds_alternative<ipc::AskAlarms>(request)) return alarms();
    if (const auto* asking = std::get_if<ipc::AskAfar>(&request)) return gather(asking->errands);
    MineReport report = mine_.report;
    const Nanos tick = ticks_++;
    for (HeardDevice& heard : report.devices) heard.age += tick % 40 * kSecond;
    return ipc::Mine{0, std::move(report), mine_.roster->head()};
  }

  [[nodiscard]] ipc::Alarms alarms() const {
    ipc::Alarms all{.is_gateway = true};
    std::ifstream lines(folder_ / "alarms");
    for (std::array<std::string, 3> cells;
         getline(getline(getline(lines, cells[0], '\t'), cells[1], '\t'), cells[2]);) {
      const auto device = static_cast<DeviceId>(std::stoul(cells[0]));
      const RosterEntry entry = mine_.roster->entry(device).value_or(RosterEntry{});
      all.alarms.insert(all.alarms.begin(),
                        {std::to_string(++all.arrived), device, entry.name, entry.place, cells[1],
                         Bytes(cells[2].begin(), cells[2].end()), 4 * kSecond, 2 * kSecond});
    }
    return all;
  }

  [[nodiscard]] Gathered gather(const std::vector<Errand>& errands) const {
    Gathered gathered;
    for (const Errand& errand : errands) {
      Writer out;
      for (const Stop& stop : errand.tree) {
        const HeardDevice& heard = mine_.report.devices.at(stop.device);
        if (!stop.asked || heard.age > 0) continue;
        const SharedKey agreed = ed25519().agree(test_key(stop.device), errand.asker).value_or(SharedKey{});
        out.sized(seal_checkup({stop.device, heard.health}, errand.nonce, agreed, ed25519()));
      }
      if (!out.view().empty()) gathered.answers.push_back({errand.nonce, out.take()});
    }
    return gathered;
  }

  std::filesystem::path folder_;
  TroubledMine mine_;
  std::atomic<Nanos> ticks_ = 0;
};

}  // namespace
}  // namespace meshtime

int main(int count, char** words) {  // NOLINT(bugprone-exception-escape): that fails the test, as it should.
  using namespace meshtime;
  if (count == 2) Gateway(words[1], troubled_line()).serve();
  if (count == 3 && std::string_view(words[2]) == "surveyed") Gateway(words[1], surveyed_tunnel()).serve();
  if (count > 2)
    Gateway(words[1], troubled_levels(static_cast<DeviceId>(std::stoul(words[2])), count == 3)).serve();
  return 2;
}
