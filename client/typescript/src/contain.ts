/** Runs a step of ours in an event handler or a timer, where an error would end the app's process. One ends only the connection. */
export function contain<T>(socket: { destroy(): void }, step: () => T): T | undefined {
  try {
    return step();
  } catch (error) {
    process.emitWarning(error instanceof Error ? error : "Tollgate's middleware ended a connection that it could not guard.");
    socket.destroy();
  }
}
