import { useEffect, useRef, useState } from "preact/hooks";
import { ask } from "./engine";
import { Dialog, Problem } from "./parts";
import { t } from "./words";

const PAUSE_MS = 150;

async function inviteIn(video: HTMLVideoElement, canvas: HTMLCanvasElement): Promise<string> {
  const [width, height] = ([canvas.width, canvas.height] = [video.videoWidth, video.videoHeight]);
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  context.drawImage(video, 0, 0);
  const pixels = new Uint8Array(context.getImageData(0, 0, width, height).data.buffer);
  return new TextDecoder().decode(await ask({ scan: { width } }, pixels));
}

export function Scanner({ onFound, onClose }: { onFound: (invite: string) => void; onClose: () => void }) {
  const video = useRef<HTMLVideoElement>(null);
  const [hasFailed, setFailed] = useState(false);

  async function scan(shown: HTMLVideoElement): Promise<void> {
    const camera = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment", width: 1280 } });
    const canvas = document.createElement("canvas");
    shown.srcObject = camera;
    while (shown.isConnected) {
      await inviteIn(shown, canvas).then(onFound, () => {});
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    }
    camera.getTracks().forEach((track) => track.stop());
  }

  useEffect(() => void scan(video.current!).catch(() => setFailed(true)), []);
  return (
    <Dialog title={t("join.scan")} onClose={onClose}>
      {hasFailed ? <Problem>{t("join.no_camera")}</Problem> : <video ref={video} autoplay muted playsinline />}
    </Dialog>
  );
}
