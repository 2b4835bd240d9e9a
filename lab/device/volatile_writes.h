// Makes the death of a process a power cut for its disk.
#pragma once

namespace meshtime::lab::processes {

/// From now on, SQLite's writes stay in this process's memory until they are synced, so that SIGKILL loses
/// them as a power cut would. Call it once, before any store is opened.
void hold_unsynced_writes();

}  // namespace meshtime::lab::processes
