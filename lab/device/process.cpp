#include "lab/device/process.h"

#include <malloc.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "common/base/error.h"
#include "host/daemon/serve.h"
#include "host/provision/folder.h"
#include "lab/device/hardware.h"
#include "lab/device/nursery.h"
#include "lab/device/volatile_writes.h"

namespace meshtime::lab::processes {
namespace {

void sleep_until(HostTime at) {
  const timespec time{.tv_sec = at.ns / kSecond, .tv_nsec = at.ns % kSecond};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, nullptr) == EINTR) {
  }
}

void die_with(const Board& board) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != board.conductor())
    throw BadInput("the lab that started this device has gone");
}

}  // namespace

void run_devices(const LiarFactory& make_liar) {
  const Board board(kBoardFd);
  die_with(board);
  prctl(PR_SET_NAME, "meshtime-lab");
  const Scenario scenario = unpack<Source>(Reader(board.script()).sized()).value().parse();
  Mine mine(scenario);
  malloc_trim(0);
  const std::filesystem::path folder = fork_devices().value_or("");
  if (folder.empty()) return;

  die_with(board);
  prctl(PR_SET_NAME, "meshtime-device");
  prctl(PR_SET_TIMERSLACK, kMicrosecond);
  const auto device = static_cast<DeviceNumber>(std::stoul(folder.filename()));
  hold_unsynced_writes();
  tell({.kind = News::Kind::loaded, .device = device});
  // On machines of their own, they give way to whatever carries their frames between those.
  if (board.bind_address() == htonl(INADDR_ANY)) std::ignore = nice(10);
  ask_for_short_turns();
  board.wait_until_open();
  sleep_until(board.host_time(switch_on_time(scenario, device)));

  Hardware hardware(board, mine, device, folder, make_liar);
  try {
    serve(folder, hardware);
  } catch (const BadInput&) {
    // The daemon of a revoked device refuses to start, and that is no crash.
    const auto entry = load_roster(folder / kRosterFile)->entry(Cast(scenario).id_of(device));
    if (!entry || !entry->revoked) throw;
  }
}

}  // namespace meshtime::lab::processes
