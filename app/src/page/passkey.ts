// A passkey derives a secret through WebAuthn's PRF extension, and only for its user. No server takes part.

import { Refusal } from "./engine";

const prf = { eval: { first: new TextEncoder().encode("postern app store") } };
const random = () => crypto.getRandomValues(new Uint8Array(32));
const toBase64 = (bytes: ArrayBuffer) => btoa(String.fromCharCode(...new Uint8Array(bytes)));

export const mayHavePasskey = async () =>
  "PublicKeyCredential" in window && (await PublicKeyCredential.isUserVerifyingPlatformAuthenticatorAvailable());

async function settled(asking: Promise<Credential | null>): Promise<PublicKeyCredential> {
  const credential = await asking.catch(() => null);
  if (!(credential instanceof PublicKeyCredential)) throw new Refusal("passkey_failed");
  return credential;
}

function secretIn(credential: PublicKeyCredential): string | undefined {
  const secret = credential.getClientExtensionResults().prf?.results?.first;
  return secret && toBase64(secret as ArrayBuffer);
}

export async function makePasskey(): Promise<{ passkey: string; secret: string }> {
  const publicKey: PublicKeyCredentialCreationOptions = {
    challenge: random(),
    rp: { name: "Postern" },
    user: { id: random(), name: "Postern", displayName: "Postern" },
    pubKeyCredParams: [-7, -257].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { residentKey: "required", userVerification: "required" },
    extensions: { prf },
  };
  const made = await settled(navigator.credentials.create({ publicKey }));
  if (made.getClientExtensionResults().prf?.enabled === false) throw new Refusal("passkey_unfit");
  const passkey = toBase64(made.rawId);
  // Some authenticators derive nothing while they make a key.
  return { passkey, secret: secretIn(made) ?? (await secretOf(passkey)) };
}

export async function secretOf(passkey: string): Promise<string> {
  const publicKey: PublicKeyCredentialRequestOptions = {
    challenge: random(),
    allowCredentials: [{ type: "public-key", id: Uint8Array.from(atob(passkey), (byte) => byte.charCodeAt(0)) }],
    userVerification: "required",
    extensions: { prf },
  };
  const secret = secretIn(await settled(navigator.credentials.get({ publicKey })));
  if (!secret) throw new Refusal("passkey_unfit");
  return secret;
}
